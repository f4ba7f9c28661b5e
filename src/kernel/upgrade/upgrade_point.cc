#include "kernel/upgrade/upgrade_point.h"

#include <algorithm>

#include "kernel/deadlock.h"
#include "kernel/signals/sending.h"
#include "kernel/upgrade/heirs.h"
#include "kernel/upgrade/pipe_backlog.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"
#include "perdure/abi.h"

namespace perdure::kernel {
namespace {

using outside::Takers;

/// Nothing in a serial image's log would wake a waiting thread when its upgrade is withdrawn.
constexpr Duration look_every = 200ms;
/// For a thread that must go on to read its input, unless the upgrade has given up on that.
constexpr Duration glance = 1ms;
/// A statement in flight may wait for the lock that a held COMMIT would free. So sends are let
/// through for the first part of each such period.
constexpr Duration send_period = 3s;
constexpr Duration send_window = 2 * look_every;
constexpr Duration childrens_grace = 3s;
/// With quirk::guessed_late_acks, how long a job waits at a point for an ack from another thread.
constexpr Duration ack_wait_max = 30s;

/// Its taker may have done all of it but the ack, and left that to another thread or a child.
bool may_await_an_ack(System& system, const HeldMessages::Holder& holder) {
  if (!system.has(quirk::guessed_late_acks))
    return holder.is_worked_on && system.threads().size() > 1;
  if (!holder.first_point_at || system.requests().held().finishes_jobs_after_points() ||
      system.outside().time.last_clocks().running >= *holder.first_point_at + ack_wait_max) {
    return false;
  }
  return std::ranges::any_of(system.threads(), [&](const auto& entry) {
    const Thread& other = entry.second;
    return other.id != holder.thread && other.process.id == holder.process &&
           !waits_for_a_thread(other);
  });
}

/// Nothing if a point of this thread does not count. It can vouch only for its own messages.
std::optional<Takers> takers_at_point(System& system, int thread) {
  using Holder = HeldMessages::Holder;
  const auto has_dequeued = [](const auto& entry) { return entry.second.has_dequeued; };
  if (has_untaken_signal(system) || std::ranges::any_of(system.threads(), has_dequeued) ||
      busy_heir(system) == BusyHeir::likely || system.conversations().await_program()) {
    return std::nullopt;
  }
  const HeldMessages& held = system.requests().held();
  const auto is_own = [&](const Holder& holder) {
    return holder.thread == thread && !holder.may_be_shared && !holder.is_abandoned &&
           !may_await_an_ack(system, holder);
  };
  if (held.are_all(is_own)) {
    if (!held.closers().empty()) return Takers::ended_processes;
    const int first = system.identity().first_process;
    return system.last_id() == first && thread == first ? Takers::only_thread : Takers::this_thread;
  }
  const auto is_left = [&](const Holder& holder) {
    const bool has_outlived_helpers = holder.may_be_shared && system.threads().size() == 1;
    return holder.can_be_set_aside &&
           (system.find_thread(holder.thread) == nullptr || has_outlived_helpers ||
            (holder.is_abandoned && holder.thread == thread));
  };
  if (!held.are_all(is_left)) return std::nullopt;
  const auto is_of_ended_process = [&](const Holder& holder) {
    const Process* process = system.find_process(holder.process);
    return process == nullptr || process->wait_status || holder.is_abandoned;
  };
  return held.are_all(is_of_ended_process) ? Takers::ended_processes : Takers::ended_threads;
}

/// Its write is made of several calls, and only some have been started.
bool is_amid_write(const Thread& thread) {
  if (!thread.progress || !thread.progress->call_in_flight) return false;
  const std::optional<FileTurn>& turn = thread.progress->turn;
  return (turn && turn->use.has_pieces && turn->stage != FileTurn::Stage::aside) ||
         (thread.memo.progress() > 0 && descriptor_written_by(thread));
}

bool has_half_a_write(System& system) {
  return std::ranges::any_of(system.threads(),
                             [](const auto& entry) { return is_amid_write(entry.second); });
}

/// The parts of the Stance that the image must run on to clear. `at_point` may be null.
Stance unfinished_work(System& system, const Thread* at_point) {
  return {.has_requests = system.conversations().has_calls() || has_half_a_write(system) ||
                          system.vfs().is_moving_files_out(),
          .has_busy_heir = busy_heir(system) != BusyHeir::none,
          .pipes = at_point != nullptr ? backlog_of(system, *at_point) : PipeBacklog{}};
}

/// Children that keep the proxy busy would leave no moment to stop at.
bool has_outstayed(System& system, Thread& waiter) {
  const files::Key key("children's grace");
  if (!system.conversations().has_calls() && waiter.memo.note(key) == nullptr) return false;
  if (backlog_of(system, waiter).owed_bytes > 0) {
    waiter.memo.drop(key);
    return false;
  }
  const Duration now = system.outside().time.last_clocks().running;
  return now > Duration(waiter.memo.first(key, now.count())) + childrens_grace;
}

}  // namespace

bool waits_at_point(const Thread& thread) {
  return thread.progress && !thread.progress->call_in_flight &&
         thread.registers.rax == PERDURE_SYS_UPGRADE_POINT;
}

Reply sys_upgrade_point(Syscall& call) {
  System& system = call.system();
  Thread& thread = call.thread();
  thread.has_dequeued = false;
  thread.legacy = {};
  if (!system.requests().held().empty()) system.requests().follow_unread_acks();
  if (system.intake_pause.holds_back(call)) return waiting_through_signals();
  system.requests().held().on_point_of(thread.id, call.outside().time.last_clocks().running);
  if (!thread.progress->repeated_attempt) system.upgrade_barrier.on_point(call);
  const std::optional<Takers> takers = takers_at_point(system, thread.id);
  if (takers) system.point_thread = thread.id;
  std::optional<Deadline>& next_look = thread.progress->deadline;
  const Stance work =
      call.has(quirk::points_never_wait) ? Stance{} : unfinished_work(system, &thread);
  // One that has had to wait goes on waiting, or the writes that it holds up would go ahead.
  const bool has_backlog =
      next_look || work.has_requests || work.has_busy_heir || work.pipes.has_busy_reader;
  if (!call.outside().control.pass_upgrade_point(takers, has_backlog)) return 0;
  outside::Time& time = call.outside().time;
  const bool must_read = work.pipes.input_bytes > 0 && !work.pipes.has_output && !work.has_requests;
  if (next_look && !next_look->is_due(time.last_clocks())) return waiting_through_signals();
  if (next_look && must_read) return 0;
  if (has_backlog || must_read) {
    next_look = Deadline{time.read_clocks().running + (must_read ? glance : look_every)};
  }
  return waiting_through_signals();
}

Result<> hold_for_upgrade(const Syscall& call) {
  System& system = call.system();
  if (system.point_thread == 0 || system.point_thread == call.thread().id) return {};
  Thread* waiter = system.find_thread(system.point_thread);
  const Thread& thread = call.thread();
  if (waiter == nullptr || !waits_at_point(*waiter) || thread.memo.progress() > 0) return {};
  const Channel channel = channel_written_by(thread);
  const bool may_send = call.outside().time.last_clocks().running % send_period < send_window;
  if (channel == Channel::none) {
    if (!descriptor_written_by(thread) || thread.progress->call_in_flight) return {};
    // Long writes that overlap, or follow each other at once, would leave no moment to stop at.
    const bool must_wait =
        has_half_a_write(system) || (thread.progress->repeated_attempt && !may_send);
    return must_wait ? waiting_through_signals() : Result<>{};
  }
  if (&waiter->process != &call.process() &&
      (channel != Channel::socket || !has_outstayed(system, *waiter))) {
    return {};
  }
  if (channel == Channel::socket && may_send && !sends_inside(system, thread)) return {};
  return waiting_through_signals();
}

Stance stance_of(System& system) {
  const Thread* thread = system.find_thread(system.point_thread);
  Stance stance = unfinished_work(system, thread);
  stance.waits_at_point = thread != nullptr && waits_at_point(*thread);
  // A checkpoint of release 0.3.0 does not say whose its latest point was.
  stance.is_barred = system.point_thread == 0 ? has_untaken_signal(system)
                                              : !takers_at_point(system, system.point_thread);
  return stance;
}

bool has_untaken_signal(System& system, SignalSet only_if_handled) {
  if (system.operators_signal == 0) return false;
  for (const auto& [id, process] : system.processes()) {
    if (!system.aftermath && id != system.identity().first_process) continue;
    for (const siginfo_t& info : process.pending) {
      const bool is_handled = disposition(process, info.si_signo) == Disposition::handle;
      // Its own timers and limits send theirs in the same way as an operator.
      const SignalSet wanted = system.operators_signals & ~(is_handled ? 0 : only_if_handled);
      if (info.si_code == SI_KERNEL && (wanted & signal_bit(info.si_signo)) != 0) return true;
    }
  }
  return false;
}

void attribute_changes(System& system, int thread) {
  HeldMessages& held = system.requests().held();
  if (held.empty() || !system.outside().messages.take_change()) return;
  held.on_change_by(thread, system.threads().size() == 1);
}

}  // namespace perdure::kernel
