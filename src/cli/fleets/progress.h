#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

#include "cli/fleets/home_shard.h"

/// How far a fleet has come. Each `shown` is a reply with a fleet and its report.
namespace perdure::cli {

[[nodiscard]] std::string state_of(const fleet::Reply& shown);
/// What it waits for, or why it has failed, in a sentence each.
[[nodiscard]] std::vector<std::string> remarks_on(const fleet::Reply& shown);

struct WaitOptions {
  bool waits = false;
  std::optional<double> timeout_s;
};
void add_wait_options(CLI::App& command, WaitOptions& options);

/// What a command has asked of a fleet.
struct Goal {
  enum Kind : std::uint8_t { rollout, count, removal };

  Kind kind = rollout;
  /// Whose rollout it is.
  std::uint64_t revision = 0;
};

/// If it is asked to, waits until that is done and no process is starting or stopping. It fails if
/// the rollout does.
Result<> await_fleet(HomeShard& home, const std::string& name, Goal goal,
                     const WaitOptions& options);

}  // namespace perdure::cli
