#pragma once

#include <cstdint>

#include "kernel/system.h"

namespace perdure::kernel {

[[nodiscard]] PipeBacklog backlog_of(System& system, const Thread& at_point);

enum class Channel : std::uint8_t { none, pipe, socket };

/// What the thread's system call writes to.
[[nodiscard]] Channel channel_written_by(const Thread& thread);
[[nodiscard]] std::optional<int> descriptor_written_by(const Thread& thread);
/// It writes to a socket whose other end another process of the image has read.
[[nodiscard]] bool sends_inside(System& system, const Thread& thread);
[[nodiscard]] bool can_read(const Process& process, const PipeEnd& pipe);

}  // namespace perdure::kernel
