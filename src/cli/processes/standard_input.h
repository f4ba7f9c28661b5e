#pragma once

#include <cstdint>
#include <string>

#include "cli/processes/run_spec.h"

/// What `perdure run` makes of its own standard input.
namespace perdure::cli {

/// Set for a `perdure feed` that `run` has left behind: the origin of the process that it started.
inline constexpr const char* starter_variable = "PERDURE_STARTED";

/// For the same, after a repeated `run`: how far that has checked the input.
inline constexpr const char* place_variable = "PERDURE_INPUT_PLACE";

[[nodiscard]] bool input_is_null();

/// An empty file in memory, and the ID under which its content is stored as an input.
Result<Fd> make_input_copy();
Result<std::string> id_of_input(const Fd& copy);

/// Stores an input that is all there, as a file's is, and leaves any other to be fed. It consumes
/// nothing, since a shell's loop may be reading the same input.
Result<> add_input(Program& program, bool is_detached);

/// Moves past bytes that a process has read from its stored copy.
void consume_input(std::uint64_t bytes);

/// Leaves a `perdure feed` behind, with this standard input. `origin` is empty unless this command
/// has started the process.
Result<> feed_in_background(const site::Site& site, const std::string& name,
                            const std::string& origin, const std::string& place);
/// That call returns once its feeder has made this one, which ends the feeder's output.
Result<> let_starter_go();

}  // namespace perdure::cli
