#pragma once

#include <csignal>

namespace perdure::stub {

/// The handler of every signal that the stub catches. It runs on the shared stack with signals
/// blocked, but for the faults of `copy_carefully`, and holds the program there until the node
/// resumes it.
[[gnu::visibility("hidden")]] void on_signal(int number, siginfo_t* info, void* context);

}  // namespace perdure::stub
