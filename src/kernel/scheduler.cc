#include "kernel/scheduler.h"

#include <algorithm>

#include "kernel/dispatch.h"
#include "kernel/signals/delivery.h"
#include "kernel/signals/sending.h"

namespace perdure::kernel {
namespace {

/// Long enough that a switch's copy of the vector registers does not show.
constexpr std::uint32_t traps_per_turn = 64;

bool is_due(System& system, std::optional<Duration> deadline) {
  return deadline && *deadline <= system.outside().last_clocks().running;
}

bool ring_alarms(System& system) {
  bool rang = false;
  for (auto& [id, process] : system.processes()) {
    if (!process.alarm || !is_due(system, process.alarm->at)) continue;
    std::ignore = send_signal(system, process, signal_from_kernel(SIGALRM));
    rang = true;
    Alarm& alarm = *process.alarm;
    if (alarm.interval == 0ns) {
      process.alarm.reset();
    } else {
      const Duration late = system.outside().last_clocks().running - alarm.at;
      alarm.at += (late / alarm.interval + 1) * alarm.interval;
    }
  }
  return rang;
}

bool may_move(System& system, const Thread& thread) {
  return !thread.progress->parked || is_due(system, thread.progress->deadline) ||
         next_signal(thread);
}

/// True if anything changed.
bool serve(System& system, int thread_id) {
  Thread* thread = system.find_thread(thread_id);
  if (thread == nullptr || system.lost()) return false;
  bool changed =
      thread->progress && may_move(system, *thread) && attempt_system_call(system, *thread);
  if (!thread->ended && !system.lost()) changed |= deliver_signals(system, *thread);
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
  const auto can_run = [](const auto& entry) { return !entry.second.progress; };
  auto next = std::find_if(threads.upper_bound(schedule.running_thread), threads.end(), can_run);
  if (next == threads.end()) next = std::ranges::find_if(threads, can_run);
  if (next == threads.end()) return;
  schedule.running_thread = next->first;
  schedule.turn_left = traps_per_turn;
}

std::optional<Duration> nearest_deadline(System& system) {
  std::optional<Duration> nearest;
  const auto consider = [&](Duration at) { nearest = std::min(at, nearest.value_or(at)); };
  for (const auto& [id, thread] : system.threads()) {
    if (thread.progress && thread.progress->deadline) consider(*thread.progress->deadline);
  }
  for (const auto& [id, process] : system.processes()) {
    if (process.alarm) consider(process.alarm->at);
  }
  return nearest;
}

}  // namespace

void settle(System& system) {
  system.requests().refresh();
  // What this frees may be what a blocked call waits for.
  system.vfs().tidy();
  ring_alarms(system);
  // A handler that reads the clock may bring an alarm due.
  do {
    serve_all(system);
  } while (ring_alarms(system));
  if (system.lost()) return;

  system.vfs().tidy();
  choose_thread(system);
  const std::optional<Duration> deadline = nearest_deadline(system);
  if (std::exchange(system.schedule.wake_at, deadline) != deadline) {
    system.outside().wake_at(deadline);
  }
}

Thread* chosen_thread(System& system) {
  Thread* thread = system.find_thread(system.schedule.running_thread);
  return thread != nullptr && !thread->progress ? thread : nullptr;
}

bool others_are_waiting(System& system) {
  if (is_due(system, system.schedule.wake_at)) return true;
  return std::ranges::any_of(system.threads(), [&](const auto& entry) {
    const auto& [id, thread] = entry;
    if (next_signal(thread)) return true;
    if (id == system.schedule.running_thread) return false;
    if (!thread.progress || thread.progress->call_in_flight) return true;
    return !thread.progress->parked && system.requests().has_news();
  });
}

}  // namespace perdure::kernel
