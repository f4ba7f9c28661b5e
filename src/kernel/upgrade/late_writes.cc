#include "kernel/upgrade/late_writes.h"

#include <unistd.h>

#include <algorithm>
#include <map>

#include "kernel/deadlock.h"
#include "kernel/objects/handle.h"
#include "kernel/upgrade/pipe_backlog.h"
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
bool shares_memory(const Process& process) {
  return process.space.use_count() > 1 ||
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

/// The takers wait for other threads, as a pool's idle ones do, and no thread is at work.
bool only_awaits_messages(System& system, const HeldMessages::Closer& closer) {
  const auto waits = [&](const auto& entry) {
    const Thread& thread = entry.second;
    if (closer.takers.contains(thread.id)) return waits_for_a_thread(thread);
    return thread.progress && thread.progress->repeated_attempt && !thread.progress->call_in_flight;
  };
  return std::ranges::all_of(system.threads(), waits) && system.requests().only_await_messages();
}

bool returns_at_next_take(System& system, const HeldMessages::Closer& closer) {
  return closer.is_only_in_complaint || system.has(quirk::takes_return_kept_jobs);
}

/// The program wants more work from their queue, but its process may yet finish these. So they must
/// neither be delivered again, nor stay hidden from an operator. But a parent that goes back to the
/// queue after a child's failure, having changed nothing, is trying the job again.
void give_up_kept(System& system, HandleId closed, const HeldMessages::Closer& closer) {
  outside::Messages& messages = system.outside().messages;
  if (!returns_at_next_take(system, closer)) messages.expect_late_writes(closed);
  messages.return_kept(closed);
}

/// Gives them up if a call waits on their queue, unless a taker is about to show what it does.
void serve_waits(System& system, HandleId closed, HeldMessages::Closer& closer) {
  const std::vector<CallId> waits = system.outside().messages.waits_for_kept(closed);
  for (const CallId wait : waits) closer.takers.erase(system.requests().thread_of(wait));
  if (!waits.empty() && (closer.takers.empty() || only_awaits_messages(system, closer)))
    give_up_kept(system, closed, closer);
}

/// Standard error gets the last words of every taker that fails, so it counts in full only after a
/// success.
bool is_complaint(const Thread& thread) { return descriptor_written_by(thread) == STDERR_FILENO; }

/// What the thread writes may reach a process that started this one.
bool may_lead_above(System& system, const Thread& thread, const Process& process) {
  const auto file = thread.process.descriptors.get(descriptor_written_by(thread).value_or(-1));
  const auto* pipe = file ? dynamic_cast<const PipeEnd*>(file->get()) : nullptr;
  for (const Process* above = &process; (above = system.find_process(above->parent)) != nullptr;) {
    if (pipe == nullptr || can_read(*above, *pipe)) return true;
  }
  return false;
}

/// It may have passed its jobs on to its parent.
void on_told(System& system, const Process& process, bool by_complaint = false) {
  HeldMessages& held = system.requests().held();
  held.on_telling_by(process.id);
  if (system.find_process(process.parent) == nullptr) return;
  for (const auto& [handle, closer] : held.closers()) {
    if (by_complaint && closer.is_only_in_complaint) continue;
    if (closer.process == process.id) system.outside().messages.expect_late_writes(handle);
  }
}

bool has_private_names(System& system) {
  return system.vfs().has_private_files() ||
         (!system.has(quirk::unheard_complaints) && system.vfs().has_private_folders());
}

/// Another process that was given a message of this handle, and lives on. 0 if there is none.
int other_taker(System& system, const Process& process, HandleId handle) {
  for (const auto& [id, other] : system.processes()) {
    const auto is_not_its = [&](const auto& one) {
      return one.handle != handle || one.process != id;
    };
    if (id != process.id && !other.wait_status && !system.requests().held().are_all(is_not_its))
      return id;
  }
  return 0;
}

}  // namespace

// A taker may have a tool of its own write for it, so these two count for the writer's ancestors.

void note_file_change(System& system, const Thread& thread) {
  HeldMessages& held = system.requests().held();
  for (Process* each = &thread.process; each != nullptr; each = system.find_process(each->parent)) {
    if (!is_complaint(thread)) {
      held.on_file_change_by(each->id);
    } else if (!system.has(quirk::unheard_complaints)) {
      each->complaints = held.empty() && held.closers().empty()
                             ? Complaints::none
                             : std::max(each->complaints, Complaints::to_a_file);
    }
  }
}

void note_telling(System& system, const Thread& thread) {
  HeldMessages& held = system.requests().held();
  if (held.empty() && held.closers().empty()) {
    thread.process.complaints = Complaints::none;
    return;
  }
  if (channel_written_by(thread) == Channel::none) return;
  for (Process* each = &thread.process; each != nullptr; each = system.find_process(each->parent)) {
    if (each != &thread.process && !may_lead_above(system, thread, *each)) return;
    if (!is_complaint(thread)) {
      on_told(system, *each);
    } else if (!system.has(quirk::unheard_complaints)) {
      each->complaints = Complaints::to_a_channel;
    }
  }
}

void prepare_to_close(System& system, const Process& process, const files::FileRef& file) {
  const auto* handle = dynamic_cast<const Handle*>(file.get());
  if (handle == nullptr || file.use_count() > 1) return;
  if (may_hold_writes(system) || may_have_helpers(system, process, handle->id())) {
    system.outside().messages.expect_late_writes(handle->id());
  } else if (can_keep_messages(system, handle->id())) {
    system.outside().messages.keep_messages(handle->id());
    const int taker = other_taker(system, process, handle->id());
    system.requests().held().on_kept(handle->id(), taker != 0 ? taker : process.id);
  }
}

void prepare_handles_for_exit(System& system, const Process& process, bool has_succeeded) {
  const bool has_complained = process.complaints != Complaints::none;
  if (has_succeeded && has_complained) on_told(system, process, true);
  HeldMessages& held = system.requests().held();
  const bool has_parent = !system.ending && system.find_process(process.parent) != nullptr;
  const auto parent_may_work = [&](bool may_be_in_a_file) {
    return has_parent &&
           (shares_memory(process) || (may_be_in_a_file && has_private_names(system)));
  };
  // A failed taker that only logs to a file holds no job up.
  const bool parent_may_hear = has_parent && process.complaints == Complaints::to_a_channel;
  for (const HandleId id : closing_handles(process, false)) {
    const bool may_be_in_a_file =
        !held.are_all([&](const auto& one) { return one.handle != id || !one.may_be_in_a_file; });
    const int taker = other_taker(system, process, id);
    if (may_have_helpers(system, process, id)) {
      system.outside().messages.expect_late_writes(id);
    } else if (can_keep_messages(system, id) &&
               ((taker != 0 && !system.ending) || parent_may_work(may_be_in_a_file) ||
                parent_may_hear || may_commit_later(system))) {
      system.outside().messages.keep_messages(id);
      held.on_kept(id, taker != 0 ? taker : process.id);
    }
  }
  for (auto& [id, closer] : held.closers()) {
    if (closer.process != process.id) continue;
    if (may_have_helpers(system, process)) system.outside().messages.expect_late_writes(id);
    const bool may_work = parent_may_work(closer.may_be_in_a_file);
    const bool is_passed_up = has_parent && has_complained && closer.is_only_in_complaint;
    if (!may_work && !parent_may_hear && !is_passed_up) continue;
    closer.process = process.parent;
    closer.is_only_in_complaint = !may_work && !may_commit_later(system);
  }
}

void prepare_to_take(System& system, const Thread& thread, HandleId queue) {
  for (auto& [id, closer] : system.requests().held().closers()) {
    if (!system.outside().messages.keeps_for(id, queue)) continue;
    closer.takers.erase(thread.id);
    if (closer.takers.empty()) give_up_kept(system, id, closer);
  }
}

std::int64_t count_kept_messages(System& system, const Thread& thread, HandleId queue) {
  std::int64_t count = 0;
  for (const auto& [id, closer] : system.requests().held().closers()) {
    if (!returns_at_next_take(system, closer)) continue;
    const bool is_its_own = closer.takers.size() == closer.takers.count(thread.id);
    if (is_its_own && system.outside().messages.keeps_for(id, queue)) count += closer.messages;
  }
  return count;
}

void review_kept_messages(System& system) {
  const auto is_over = [&](const HeldMessages::Closer& closer) {
    const Process* process = system.find_process(closer.process);
    return (process == nullptr || process->wait_status) && !may_commit_later(system);
  };
  for (auto& [id, closer] : system.requests().held().closers()) {
    std::erase_if(closer.takers, [&](int taker) { return system.find_thread(taker) == nullptr; });
    // Those that nobody can work on any more go back, below.
    if (!is_over(closer) || system.has(quirk::takes_return_kept_jobs))
      serve_waits(system, id, closer);
  }
  std::erase_if(system.requests().held().closers(), [&](const auto& entry) {
    return !system.outside().messages.review_kept(entry.first, is_over(entry.second));
  });
}

void prepare_handles_for_exec(System& system, const Process& process) {
  for (const HandleId id : closing_handles(process, true))
    system.outside().messages.expect_late_writes(id);
}

}  // namespace perdure::kernel
