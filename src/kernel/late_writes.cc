#include "kernel/late_writes.h"

#include <unistd.h>

#include <algorithm>
#include <map>

#include "kernel/objects/handle.h"
#include "kernel/pipe_backlog.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Destructors close a queue before exit(3) flushes files, and nobody can see into those buffers.
bool may_hold_writes(System& system) {
  return std::ranges::any_of(system.processes(), [](const auto& process) {
    return std::ranges::any_of(process.second.descriptors.entries(), [](const auto& entry) {
      return entry.second.file->writable() && entry.second.file->is_outward();
    });
  });
}

/// It may have handed the work to any process but those that started it.
bool may_have_helpers(System& system, const Process& process) {
  auto others = std::ranges::count_if(system.processes(),
                                      [](const auto& entry) { return !entry.second.wait_status; });
  for (const Process* each = &process; each != nullptr; each = system.find_process(each->parent)) {
    if (!each->wait_status) --others;
  }
  return others > 0;
}

/// Or to those too, if it has written to them. Most parents only wait.
bool may_have_helpers(System& system, const Process& process, HandleId handle) {
  const auto is_untold = [&](const HeldMessages::Holder& holder) {
    return holder.handle != handle || !holder.may_be_passed_on;
  };
  return may_have_helpers(system, process) || (system.find_process(process.parent) != nullptr &&
                                               !system.requests().held().are_all(is_untold));
}

/// No system call need show that it has left a job there for a parent.
bool shares_files_or_memory(System& system, const Process& process) {
  return system.vfs().has_private_files() || process.space.use_count() > 1 ||
         (process.space && process.space->notes.shares_more_than_leases());
}

/// What was sent to a proxy is no change until it is about to commit.
bool may_commit_later(System& system) {
  return system.conversations().has_calls() || system.conversations().await_program();
}

bool can_keep_messages(System& system, HandleId handle) {
  return !system.has(quirk::close_returns_jobs) &&
         !system.requests().held().are_all([&](const auto& one) { return one.handle != handle; });
}

/// The handles that close with all of its descriptors, or with those that are close-on-exec.
std::vector<HandleId> closing_handles(const Process& process, bool is_exec) {
  std::map<HandleId, long> dropped;
  std::vector<HandleId> closing;
  for (const auto& [number, entry] : process.descriptors.entries()) {
    const auto* handle = dynamic_cast<const Handle*>(entry.file.get());
    if (handle == nullptr || (is_exec && !entry.close_on_exec)) continue;
    if (++dropped[handle->id()] == entry.file.use_count()) closing.push_back(handle->id());
  }
  return closing;
}

}  // namespace

void note_telling(System& system, const Thread& thread) {
  HeldMessages& held = system.requests().held();
  if (held.empty() && held.closers().empty()) return;
  // That of standard error would get the last words of every taker that fails.
  if (channel_written_by(thread) == Channel::none || thread.registers.rdi == STDERR_FILENO) return;
  held.on_telling_by(thread.process.id);
  if (system.find_process(thread.process.parent) == nullptr) return;
  for (const auto& [handle, closer] : held.closers()) {
    if (closer.process == thread.process.id) system.outside().messages.expect_late_writes(handle);
  }
}

void prepare_to_close(System& system, const Process& process, const files::FileRef& file) {
  const auto* handle = dynamic_cast<const Handle*>(file.get());
  if (handle == nullptr || file.use_count() > 1) return;
  if (may_hold_writes(system) || may_have_helpers(system, process, handle->id())) {
    system.outside().messages.expect_late_writes(handle->id());
  } else if (can_keep_messages(system, handle->id())) {
    system.outside().messages.keep_messages(handle->id());
    system.requests().held().on_kept(handle->id(), process.id);
  }
}

void prepare_handles_for_exit(System& system, const Process& process) {
  HeldMessages& held = system.requests().held();
  const bool parent_may_work = (!held.empty() || !held.closers().empty()) && !system.ending &&
                               system.find_process(process.parent) != nullptr &&
                               shares_files_or_memory(system, process);
  for (const HandleId id : closing_handles(process, false)) {
    if (may_have_helpers(system, process, id)) {
      system.outside().messages.expect_late_writes(id);
    } else if ((parent_may_work || may_commit_later(system)) && can_keep_messages(system, id)) {
      system.outside().messages.keep_messages(id);
      held.on_kept(id, process.id);
    }
  }
  for (auto& [id, closer] : held.closers()) {
    if (closer.process != process.id) continue;
    if (may_have_helpers(system, process)) system.outside().messages.expect_late_writes(id);
    if (parent_may_work) closer.process = process.parent;
  }
}

std::int64_t count_kept_messages(System& system, HandleId queue) {
  std::int64_t count = 0;
  for (const auto& [id, closer] : system.requests().held().closers()) {
    if (system.outside().messages.keeps_for(id, queue)) count += closer.messages;
  }
  return count;
}

void review_kept_messages(System& system) {
  std::erase_if(system.requests().held().closers(), [&](const auto& entry) {
    const Process* closer = system.find_process(entry.second.process);
    const bool is_over = (closer == nullptr || closer->wait_status) && !may_commit_later(system);
    return !system.outside().messages.review_kept(entry.first, is_over);
  });
}

void prepare_handles_for_exec(System& system, const Process& process) {
  for (const HandleId id : closing_handles(process, true))
    system.outside().messages.expect_late_writes(id);
}

}  // namespace perdure::kernel
