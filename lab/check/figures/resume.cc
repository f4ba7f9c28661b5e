#include "lab/check/figures/resume.h"

#include <algorithm>

#include "lab/check/figures/comeback.h"
#include "lab/check/figures/moves.h"
#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

constexpr Time window_min = 250 * millisecond;
constexpr std::size_t window_calls_min = 2000;

/// The counts of the calls that are in a window now.
class Window {
 public:
  void add(const Timing& timing, int sign) {
    if (!timing.server_running) return;
    calls_ += sign;
    if (!timing.succeeded) failed_ += sign;
    if (timing.has_latency()) timed_ += sign;
    if (timing.is_slow()) slow_ += sign;
  }
  [[nodiscard]] bool holds_enough() const { return calls_ >= std::int64_t{window_calls_min}; }
  /// At least 95% succeed, and p99 is within the limit.
  [[nodiscard]] bool good() const { return 20 * failed_ <= calls_ && 100 * slow_ <= timed_; }

 private:
  std::int64_t calls_ = 0;
  std::int64_t failed_ = 0;
  std::int64_t timed_ = 0;
  std::int64_t slow_ = 0;
};

/// The life that ends a process's time down, if it went down within `span`. A move is no time down.
const Life* recovered_life(const History& history, const Process& process, Span span,
                           Time clock_start, MoveRule rule) {
  const auto within = [&](Time time) { return span.from <= time && time < span.until; };
  const auto was_moved = [&](auto life) {
    return life != process.lives.end() && move_into(history, process, *life, rule).has_value();
  };
  auto life = process.lives.end();
  for (auto other = process.lives.begin(); other != process.lives.end(); ++other) {
    if (other != process.lives.begin() && within(other->began) && !was_moved(other)) {
      life = other;
    }
    const bool ended = within(other->running.until) && other->running.until < process.drained();
    if (ended && !was_moved(std::next(other))) {
      life = std::min(std::next(other), std::prev(process.lives.end()));
    }
  }
  if (life == process.lives.end()) return nullptr;
  while (ready_time(*life) == never && std::next(life) != process.lives.end()) ++life;
  while (life->running.until < clock_start && was_moved(std::next(life))) ++life;
  return &*life;
}

/// `clock_start` itself unless the process was down then.
Time first_ready_time(const Process& process, Time clock_start) {
  const auto outlasts = [&](const Life& life) {
    return life.running.until > clock_start + window_min;
  };
  auto life = std::ranges::find_if(process.lives, outlasts);
  if (life != process.lives.end() && life->began < clock_start) return clock_start;
  while (life != process.lives.end() && ready_time(*life) == never) ++life;
  return life == process.lives.end() ? never : ready_time(*life);
}

/// A server that is being started is not yet running, but the clock must not stop without it.
Time last_launch(const Run& run, Span span) {
  Time last = 0;
  for (const LaunchRecord& launch : run.launches) {
    if (span.from <= launch.time && launch.time < span.until) last = std::max(last, launch.time);
  }
  return last;
}

/// Counts the processes that went down in `span`. `probes` may already hold some.
Recovery time_recovery(const History& history, std::span<const Timing> timings, Time from,
                       Span span, std::vector<Probe> probes, Counted counted, MoveRule rule) {
  Recovery recovery{
      .from = from, .restored = from, .caught_up = from, .ready = from, .first_ready = from};
  struct Comeback {
    const Life* life = nullptr;
    Time ready = never;
    std::vector<Probe> probes;
  };
  std::vector<Comeback> comebacks(history.processes.size());
  in_parallel(comebacks.size(), [&](std::size_t i) {
    Comeback& one = comebacks[i];
    one.life = recovered_life(history, history.processes[i], span, from, rule);
    if (one.life == nullptr) return;
    one.ready = ready_time(*one.life);
    add_probes(history.processes[i], *one.life, history.run.load.until, one.probes);
  });
  for (const Process& process : history.processes) {
    const auto& [life, ready, own_probes] = comebacks[process.index];
    if (life == nullptr) continue;
    recovery.went_down.push_back(process.index);
    const bool came_back = life->began >= span.from && life->running.until >= from;
    recovery.restored = std::max(recovery.restored, came_back ? life->began : never);
    recovery.caught_up = std::max(recovery.caught_up, came_back ? life->caught_up : never);
    recovery.ready = std::max(recovery.ready, came_back ? ready : never);
    recovery.first_ready = std::max(recovery.first_ready, first_ready_time(process, from));
    probes.insert(probes.end(), own_probes.begin(), own_probes.end());
  }
  recovery.probed = all_answered(history, probes,
                                 std::max(recovery.ready, last_launch(history.run, span)), counted);
  const Span load = history.run.load;
  const Time good_from = first_good_stretch(due_in(timings, load), recovery.probed);
  (good_from <= load.until - judged_stretch ? recovery.settled : recovery.unsettled_until) =
      good_from;

  if (recovery.ready == never) {
    recovery.trouble = "a process never had a journal write acknowledged after its resume";
  } else if (recovery.probed == never) {
    recovery.trouble = "a handle to a running server never answered its probe";
  } else if (recovery.settled == never) {
    recovery.trouble = "the load never again ran for 30 s with 95% success and p99 within 50 ms";
  }
  return recovery;
}

std::optional<Recovery> time_from_fault(const History& history, std::span<const Timing> timings,
                                        Counted counted, MoveRule rule) {
  const Run& run = history.run;
  if (!run.resume_from) return std::nullopt;
  // Processes may move again when machines come back. That is the return's time, not this one's.
  Span span{history.faults.first_start(),
            std::min(run.load.until, run.return_from.value_or(never))};
  for (const FaultRecord& fault : run.faults) {
    if (fault.end > *run.resume_from + judged_stretch) span.until = std::min(span.until, fault.end);
  }
  return time_recovery(history, timings, *run.resume_from, span, {}, counted, rule);
}

}  // namespace

Time first_good_stretch(std::span<const Timing> timings, Time from) {
  const std::span<const Timing> calls = due_in(timings, {from, never});
  Window window;
  auto end = calls.begin();
  for (auto start = calls.begin(); start != calls.end(); window.add(*start++, -1)) {
    // A stretch with too few calls to fill a window is one window.
    const Time stretch_end = from + judged_stretch;
    const auto wants_more = [&] {
      return !window.holds_enough() || end->due < start->due + window_min;
    };
    while (end != calls.end() && end->due < stretch_end && wants_more()) window.add(*end++, 1);
    if (!window.good()) {
      from = start->due + 1;
    } else if (end == calls.end() || end->due >= stretch_end) {
      break;
    }
  }
  return from;
}

std::optional<Recovery> time_resume(const History& history, std::span<const Timing> timings,
                                    MoveRule rule) {
  return time_from_fault(history, timings, Counted::running_servers, rule);
}

std::optional<Recovery> time_full_service(const History& history, std::vector<Timing> timings,
                                          MoveRule rule) {
  for (Timing& timing : timings) timing.server_running = true;
  return time_from_fault(history, timings, Counted::all_servers, rule);
}

std::optional<Recovery> time_return(const History& history, std::span<const Timing> timings,
                                    MoveRule rule) {
  if (!history.run.return_from) return std::nullopt;
  const Time from = *history.run.return_from;
  const Span span{from, history.run.load.until};
  std::vector<Probe> waiting;
  for (const Process& process : history.processes) {
    for (const Call& call : process.calls) {
      if (call.due < from && from < call.answered() && call.on_server() &&
          call.issue->op != trace::Op::dequeue_wait) {
        waiting.push_back({call.issue->server, call.answered()});
      }
    }
  }
  const Time answered =
      all_answered(history, waiting, std::max(from, last_launch(history.run, span)));
  Recovery recovery = time_recovery(history, timings, from, span, std::move(waiting),
                                    Counted::running_servers, rule);
  recovery.answered = answered;
  return recovery;
}

}  // namespace perdure::lab::check
