#include "kernel/pipe_backlog.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <vector>

namespace perdure::kernel {
namespace {

bool reads_from(const files::FileRef& file, const PipeEnd& pipe) {
  const auto* end = dynamic_cast<const PipeEnd*>(file.get());
  return end != nullptr && end->readable() && end->shares_pipe_with(pipe);
}

bool may_wait_for(const Thread& thread, const PipeEnd& pipe) {
  if (!thread.progress) return false;
  switch (thread.registers.rax) {
    case SYS_read:
    case SYS_readv:
    case SYS_splice:
    case SYS_tee: {
      const auto file = thread.process.descriptors.get(static_cast<int>(thread.registers.rdi));
      return file && reads_from(*file, pipe);
    }
    case SYS_epoll_pwait:
    case SYS_epoll_wait:
    case SYS_poll:
    case SYS_ppoll:
    case SYS_pselect6:
    case SYS_select:
      return true;
    default:
      return false;
  }
}

}  // namespace

PipeBacklog backlog_of(System& system, const Process& writer) {
  if (system.processes().size() == 1) return {};
  PipeBacklog backlog;
  backlog.has_busy_reader = std::ranges::any_of(system.threads(), [&](const auto& entry) {
    const Thread& thread = entry.second;
    return &thread.process != &writer &&
           (thread.can_run() || (thread.progress && thread.progress->call_in_flight));
  });
  std::vector<const Process*> downstream{&writer};
  for (std::size_t next = 0; next < downstream.size(); ++next) {
    for (const auto& [number, entry] : downstream[next]->descriptors.entries()) {
      const auto* pipe = dynamic_cast<const PipeEnd*>(entry.file.get());
      if (pipe == nullptr || !pipe->writable()) continue;
      bool has_reader = false;
      bool is_awaited = false;
      for (const auto& [id, reader] : system.processes()) {
        if (&reader == &writer || &reader == downstream[next] || !can_read(reader, *pipe)) continue;
        has_reader = true;
        for (const Thread* each : system.threads_of(reader))
          is_awaited |= may_wait_for(*each, *pipe);
        if (std::ranges::count(downstream, &reader) == 0) downstream.push_back(&reader);
      }
      if (!has_reader) continue;
      backlog.has_busy_reader |= pipe->unread_bytes() > 0;
      if (can_read(writer, *pipe) || can_read(*downstream[next], *pipe)) continue;
      backlog.has_busy_reader |= !is_awaited;
      backlog.unread_bytes += pipe->unread_bytes();
    }
  }
  return backlog;
}

bool can_read(const Process& process, const PipeEnd& pipe) {
  return std::ranges::any_of(process.descriptors.entries(), [&](const auto& entry) {
    return reads_from(entry.second.file, pipe);
  });
}

std::optional<int> descriptor_written_by(const Thread& thread) {
  constexpr std::array writes{SYS_write,    SYS_writev,   SYS_sendto,  SYS_sendmsg,
                              SYS_sendmmsg, SYS_sendfile, SYS_vmsplice};
  if (thread.registers.rax == SYS_splice) return thread.registers.rdx;
  if (std::ranges::count(writes, static_cast<int>(thread.registers.rax)) == 0) return std::nullopt;
  return thread.registers.rdi;
}

Channel channel_written_by(const Thread& thread) {
  const std::optional<int> descriptor = descriptor_written_by(thread);
  if (!descriptor) return Channel::none;
  const auto file = thread.process.descriptors.get(*descriptor);
  if (!file) return Channel::none;
  if (dynamic_cast<const PipeEnd*>(file->get()) != nullptr) return Channel::pipe;
  return dynamic_cast<const Socket*>(file->get()) != nullptr ? Channel::socket : Channel::none;
}

}  // namespace perdure::kernel
