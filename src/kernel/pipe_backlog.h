#pragma once

#include <cstdint>

#include "kernel/system.h"

namespace perdure::kernel {

/// What one process has written for others of its image, as in `worker | tee log`, and they have
/// yet to pass on.
struct PipeBacklog {
  /// Another process is at work, or one of those pipes has no reader that waits for more.
  bool has_busy_reader = false;
  /// It leaves out the pipes that the process could read itself.
  std::uint64_t unread_bytes = 0;
};

[[nodiscard]] PipeBacklog backlog_of(System& system, const Process& writer);

enum class Channel : std::uint8_t { none, pipe, socket };

/// What the thread's system call writes to.
[[nodiscard]] Channel channel_written_by(const Thread& thread);
[[nodiscard]] std::optional<int> descriptor_written_by(const Thread& thread);
[[nodiscard]] bool can_read(const Process& process, const PipeEnd& pipe);

}  // namespace perdure::kernel
