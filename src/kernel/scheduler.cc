#include "kernel/scheduler.h"

#include <algorithm>

#include "files/mounts/early_writes.h"
#include "files/mounts/held_snapshots.h"
#include "files/mounts/locked_work.h"
#include "kernel/deadlock.h"
#include "kernel/dispatch.h"
#include "kernel/exit.h"
#include "kernel/futexes.h"
#include "kernel/memory/file_mappings.h"
#include "kernel/objects/internet/line.h"
#include "kernel/objects/timer_file.h"
#include "kernel/signals/delivery.h"
#include "kernel/time/cpu_time.h"
#include "kernel/time/timers.h"
#include "kernel/upgrade/late_writes.h"
#include "kernel/upgrade/upgrade_point.h"
#include "kernel/write_behind/conversion.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Long enough that a switch's copy of the vector registers does not show.
constexpr std::uint32_t traps_per_turn = 64;

constexpr auto can_run = [](const auto& entry) { return entry.second.can_run(); };

bool is_due(System& system, std::optional<Duration> deadline) {
  return deadline && *deadline <= system.outside().time.last_clocks().running;
}

/// A stop does not hold up a call that others may be in line behind (syscalls/files/turns.h).
bool is_stopped(const Thread& thread) {
  return thread.process.stopped && !(thread.progress && thread.progress->turn);
}

bool may_move(System& system, const Thread& thread) {
  if (is_stopped(thread)) return false;
  const std::optional<Deadline>& deadline = thread.progress->deadline;
  return !thread.progress->parked ||
         (deadline && deadline->is_due(system.outside().time.last_clocks())) ||
         next_signal(system, thread);
}

/// True if anything changed.
bool serve(System& system, int thread_id) {
  Thread* thread = system.find_thread(thread_id);
  if (thread == nullptr || thread->run || system.lost()) return false;
  bool changed =
      thread->progress && may_move(system, *thread) && attempt_system_call(system, *thread);
  changed |= system.io_signals.send(system);
  const bool was_stopped = thread->process.stopped;
  if (!thread->ended && !system.lost()) changed |= deliver_signals(system, *thread);
  if (changed && was_stopped && !thread->ended) serve(system, thread_id);
  if (changed) system.sweep();
  return changed;
}

/// Goes round until every thread has seen the last change.
void serve_all(System& system) {
  std::map<int, Thread>& threads = system.threads();
  int id = system.schedule.running_thread;
  // The threads served since then, with the one that made it.
  std::size_t up_to_date = 0;
  while (true) {
    if (serve(system, id)) up_to_date = 0;
    if (threads.contains(id)) ++up_to_date;
    if (up_to_date >= threads.size()) return;
    const auto next = threads.upper_bound(id);
    id = (next == threads.end() ? threads.begin() : next)->first;
  }
}

void choose_thread(System& system) {
  Schedule& schedule = system.schedule;
  if (schedule.turn_left > 0 && chosen_thread(system) != nullptr) {
    --schedule.turn_left;
    return;
  }
  std::map<int, Thread>& threads = system.threads();
  auto next = std::find_if(threads.upper_bound(schedule.running_thread), threads.end(), can_run);
  if (next == threads.end()) next = std::ranges::find_if(threads, can_run);
  if (next == threads.end()) return;
  if (next->first != schedule.running_thread) charge_cpu_time(system);
  schedule.running_thread = next->first;
  schedule.turn_left = traps_per_turn;
}

struct Alarm {
  /// In running time.
  std::optional<Duration> at;
  /// A jump of the wall clock could bring it nearer.
  bool follows_wall = false;
};

/// For the nearest deadline that was not yet due at `seen`.
Alarm next_alarm(System& system, const outside::Clocks& seen) {
  const outside::Clocks now = system.outside().time.last_clocks();
  Alarm alarm;
  const auto consider = [&](std::optional<Deadline> deadline) {
    if (!deadline || deadline->is_due(seen)) return;
    const Duration at = now.running + deadline->left(now);
    alarm.at = std::min(at, alarm.at.value_or(at));
    alarm.follows_wall |= deadline->base != TimeBase::running;
  };
  for (auto& [id, thread] : system.threads()) {
    if (!thread.progress || thread.process.stopped) continue;
    consider(thread.progress->deadline);
    if (const auto at = Line::end_of_patience(thread.memo)) consider(Deadline{*at});
  }
  for (const auto& [id, process] : system.processes()) {
    for (const auto& [number, timer] : process.timers) {
      consider(next_check(timer, chosen_thread(system), now));
      if (!system.is_parallel() || !is_cpu_clock(timer.clock)) continue;
      for (const auto& entry : system.threads()) {
        if (entry.second.can_run()) consider(next_check(timer, &entry.second, now));
      }
    }
  }
  for (const TimerFile* file : system.timer_files) consider(file->countdown().deadline());
  for (const Duration at : system.vfs().lock_deadlines()) consider(Deadline{at});
  if (const auto at = system.unix_network().next_uncorking()) consider(Deadline{*at});
  consider(system.upgrade_barrier.end());
  return alarm;
}

/// A failed program's file locks go before its connections do.
void abandon_after_failure(System& system) {
  if (system.ending && system.ending->status != 0 && !system.has(quirk::forgotten_lock_losses))
    system.conversations().abandon();
}

/// True if that has changed.
bool note_stray_commits(System& system) {
  files::LockedWork& work = system.vfs().locked_work();
  const bool had_any = work.has_stray_commit();
  work.set_has_stray_commit(system.conversations().has_stray_commit());
  return work.has_stray_commit() != had_any;
}

/// True if the threads must be served again.
bool advance_conversations(System& system) {
  const bool has_changed = system.conversations().advance();
  // An unlock may be waiting for the last stray commit.
  return (!system.has(quirk::commits_after_locks) && note_stray_commits(system)) || has_changed;
}

void tidy(System& system) {
  abandon_after_failure(system);
  note_stray_commits(system);
  tidy_snapshots(system);
  system.vfs().tidy();
  review_kept_messages(system);
  attribute_changes(system, 0);
  // A death closes sockets amid a burst, which their peers must not see yet.
  if (!system.has(quirk::simple_sockets) && system.vfs().early_writes().are_answered())
    system.lines().tidy();
}

std::uint64_t count_pending_signals(System& system) {
  std::uint64_t count = 0;
  for (const auto& [id, process] : system.processes()) count += process.pending.size();
  return count;
}

/// A thread may wait for a resume, or for a signal that all of them block.
bool has_unserved_event(System& system) {
  return !system.has(quirk::missed_wake_ups) &&
         (system.schedule.resumes_served != system.outside().time.resumes().count ||
          system.schedule.signals_served != count_pending_signals(system));
}

/// True if something that the blocked thread may be waiting for has come from Outside.
bool may_have_news(System& system, const Thread& thread) {
  if (thread.progress->parked) return false;
  if (has_unserved_event(system)) return true;
  if (!system.requests().outside_has_news()) return false;
  if (thread.progress->call_in_flight || system.requests().has_news()) return true;
  // A wait for a lock on a mount is a call, though a signal may end it.
  if (thread.memo.has_calls()) return true;
  return std::ranges::any_of(thread.process.descriptors.entries(),
                             [](const auto& entry) { return entry.second.file->has_arrival(); });
}

/// True if an answer may have come that no thread waits for, but that frees a lock, ends an exit or
/// a mapping, or lets gathered writes leave.
bool may_have_chores(System& system) {
  const auto awaits_writes = [](const auto& entry) { return entry.second.awaits_writes; };
  return !system.has(quirk::missed_wake_ups) && system.requests().outside_has_news() &&
         (system.vfs().is_releasing_locks() || system.vfs().early_writes().has_unsent() ||
          system.vfs().snapshots().watches_any() || system.vfs().is_moving_files_out() ||
          std::ranges::any_of(system.processes(), awaits_writes));
}

/// Nobody can tell which of its threads and children rely on a file lock, so its loss ends them
/// all. True if any was left.
bool kill_if_locks_are_lost(System& system) {
  if (system.vfs().server_of_lost_locks() == nullptr || system.ending) return false;
  const std::uint64_t pending = count_pending_signals(system);
  signal_all(system, SIGKILL);
  return count_pending_signals(system) != pending;
}

}  // namespace

void settle(System& system) {
  system.requests().refresh();
  // What this frees may be what a blocked call waits for.
  tidy(system);
  // It has been told that a write succeeded, and must not act on that.
  if (system.vfs().early_writes().error() != 0) signal_all(system, SIGKILL);
  kill_if_locks_are_lost(system);
  advance_conversations(system);
  announce_exits(system);
  fire_timers(system);
  system.io_signals.send(system);
  // A handler that reads a clock may bring a timer or a deadline due.
  outside::Clocks seen{};
  do {
    seen = system.outside().time.last_clocks();
    serve_all(system);
    if (write_behind::conclude(system)) serve_all(system);
    abandon_after_failure(system);
  } while (!system.lost() && (kill_if_locks_are_lost(system) || advance_conversations(system) ||
                              fire_timers(system) || system.io_signals.send(system) ||
                              is_due(system, next_alarm(system, seen).at)));
  if (system.lost()) return;

  tidy(system);
  if (kill_if_locks_are_lost(system)) return settle(system);
  if (system.vfs().locked_work().is_in_use() && std::ranges::none_of(system.threads(), can_run))
    note_idle_waiters(system);
  if (!system.is_parallel()) choose_thread(system);
  const Alarm alarm = next_alarm(system, seen);
  Schedule& schedule = system.schedule;
  schedule.resumes_served = system.outside().time.resumes().count;
  schedule.signals_served = count_pending_signals(system);
  if (std::exchange(schedule.wake_at, alarm.at) != alarm.at)
    system.outside().time.wake_at(alarm.at);
  schedule.wall_offset.reset();
  if (alarm.follows_wall) schedule.wall_offset = wall_offset(system.outside().time.last_clocks());

  if (system.aftermath && !system.ending && is_deadlocked(system)) {
    end_deadlock(system);
    settle(system);
  }
}

Thread* chosen_thread(System& system) {
  Thread* thread = system.find_thread(system.schedule.running_thread);
  return thread != nullptr && thread->can_run() ? thread : nullptr;
}

bool others_are_waiting(System& system) {
  if (is_due(system, system.schedule.wake_at) || may_have_chores(system)) return true;
  if (system.conversations().has_news()) return true;
  const std::optional<Duration>& offset = system.schedule.wall_offset;
  if (offset && has_jumped(*offset, system.outside().time.last_clocks())) return true;
  return std::ranges::any_of(system.threads(), [&](const auto& entry) {
    const auto& [id, thread] = entry;
    if (has_signal_to_act_on(system, thread)) return true;
    if (id == system.schedule.running_thread || is_stopped(thread)) return false;
    return !thread.progress || may_have_news(system, thread);
  });
}

}  // namespace perdure::kernel
