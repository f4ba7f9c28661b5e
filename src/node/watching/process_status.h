#pragma once

#include "node/process.h"
#include "remote/names.h"

/// What an operator is shown of a process. Looking changes nothing.
namespace perdure::node {

[[nodiscard]] remote::ProcessInfo::State shown_state(const Process& process);
/// It is stuck if a wait has lasted for `after`.
[[nodiscard]] std::optional<remote::Stuck> find_stuck(const Process& process,
                                                      Duration after = remote::stuck_after);
[[nodiscard]] remote::ProcessInfo describe(const Process& process,
                                           Duration stuck_after = remote::stuck_after);
/// For an answer that waits for no quorum. It leaves out an end or a stop that a crash could undo.
[[nodiscard]] remote::ProcessInfo describe_saved(const Process& process, Duration stuck_after);

}  // namespace perdure::node
