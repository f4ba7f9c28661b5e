#pragma once

#include <string_view>

/// What a node itself sends on a life's connection to the trace socket.
namespace perdure::process::trace_marks {

/// The first message of a life that begins before its node owns the shard.
inline constexpr std::string_view rehearsed = "rehearsed";
/// The node owns the shard, and goes on with the life.
inline constexpr std::string_view adopted = "adopted";
/// Nothing holds the life back from the end of its log any more. Its clock and timeouts start
/// later.
inline constexpr std::string_view released = "released";

}  // namespace perdure::process::trace_marks
