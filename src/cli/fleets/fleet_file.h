#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/processes/run_spec.h"
#include "fleet/fleet.pb.h"

namespace perdure::cli {

/// One value in a fleet's file, as it would be typed after an option.
struct FileEntry {
  /// Such as "keep-output" or "rollout.jobs".
  std::string key;
  /// Only the command has several, and only an empty list has none.
  std::vector<std::string> words;
  std::uint32_t line = 0;
};

/// What the file says.
struct FleetOptions {
  std::string name;
  std::optional<std::uint32_t> count;
  RunSpecOptions spec{.bundles_temporary_files = true, .inherits_environment = false};
  bool restarts_always = true;
  fleet::Policy policy;
};

/// The name and the command come first, and the rest in the file's order. An error names the line.
Result<std::vector<FileEntry>> read_fleet_file(const Path& file);

/// By the parser that `perdure run` has. An error names the line.
Result<FleetOptions> parse_entries(const Path& file, std::span<const FileEntry> entries);

/// As "FILE:LINE: MESSAGE", with the options that the message names spelt as keys.
[[nodiscard]] std::unexpected<Error> mistake_at(const Path& file, std::uint32_t line,
                                                const Error& error);

}  // namespace perdure::cli
