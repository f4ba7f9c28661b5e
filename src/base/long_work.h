#pragma once

#include <functional>

#include "base/lifetime.h"

/// Some work must be done in one go and grows with a program's memory: a checkpoint's copy, a fork.
/// On a node's loop it would keep the heartbeats from leaving, and pass for a crash.
namespace perdure {

/// Call it after each piece of such work. It is cheap, and does nothing on most threads.
void note_progress();

/// Runs `task` inside each `note_progress` on this thread, so it may touch very little.
[[nodiscard]] Hold on_progress(std::function<void()> task);

}  // namespace perdure
