#include "lab/scenario/overseer.h"

#include <condition_variable>

namespace perdure::lab {
namespace {

/// The time to resume counts only once 30 s of good service have followed it.
constexpr double watch_s = 35;
/// Service is judged in windows of at least this long and this many calls, by their p99.
constexpr Duration window_min = 250ms;
constexpr std::uint64_t window_calls_min = 2000;
constexpr double start_limit_s = 180;
constexpr Duration listing_period = 2s;
constexpr Duration placement_period = 10s;

/// Returns false if it was told to stop.
bool sleep_unless_stopped(Duration time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any alarm;
  return !alarm.wait_for(lock, stop, time, [&] { return stop.stop_requested(); });
}

}  // namespace

Result<> Overseer::start_planners(double spins_per_ms) {
  say("starting {} processes", run_.processes);
  spins_per_ms_ = spins_per_ms;
  TRY(console_.start_planners(plan_, spins_per_ms));
  if (!await(&Progress::started, "started", start_limit_s)) {
    return fail(ETIMEDOUT, "the processes did not all start; see the logs in {}",
                console_.logs().string());
  }
  run_.load.from = real_time();
  const WarmUp times(plan_.scenario);
  say("warming up for {:.3g} s, and then measuring for {:.3g} s", times.steady_from_s,
      times.steady_until_s - times.steady_from_s);
  return {};
}

std::jthread Overseer::start_listing_checkpoints() {
  return std::jthread([this](const std::stop_token& stop) {
    while (sleep_unless_stopped(listing_period, stop)) {
      if (progress().running < run_.processes) continue;
      if (auto sample = console_.sample_checkpoints(plan_.scale.processes, 10s)) {
        run_.checkpoints.push_back(std::move(*sample));
      }
    }
  });
}

std::jthread Overseer::start_listing_placements() {
  if (run_.replicated.empty() || plan_.scenario.steps.empty()) return {};
  return std::jthread([this](const std::stop_token& stop) {
    note_placements();
    while (sleep_unless_stopped(placement_period, stop)) {
      // The commands would weigh on a resume, which is being timed.
      if (progress().running == run_.processes) note_placements();
    }
    note_placements();
  });
}

void Overseer::note_placements() {
  const Time asked = real_time();
  const auto sample = console_.sample_replicas(10s);
  if (!sample) return;
  for (const auto& [server, replicas] : *sample) {
    std::vector<PlacementRecord>& records = run_.placements[server];
    if (records.empty() || records.back().replicas != replicas) {
      records.push_back({{real_time()}, replicas});
    }
    records.back().span.until = std::max(asked, records.back().span.from);
  }
}

void Overseer::start_upgrade(double share) {
  finish_upgrade();
  run_.upgrades.push_back({real_time()});
  const int release = static_cast<int>(run_.upgrades.size());
  const int batch = std::max(1, static_cast<int>(share * plan_.scale.processes));
  upgrade_ = std::async(std::launch::async, [this, release, batch] {
    Result<> outcome = console_.upgrade_planners(plan_, spins_per_ms_, release, batch);
    return std::pair(std::move(outcome), real_time());
  });
}

void Overseer::finish_upgrade() {
  if (!upgrade_.valid()) return;
  const auto [outcome, end] = upgrade_.get();
  tolerate(outcome);
  Span& span = run_.upgrades.back();
  span.until = end;
  say("the upgrade took {:.1f} s", to_seconds(span.until - span.from));
}

void Overseer::watch_resume(const std::function<void()>& just_after) {
  if (!await(&Progress::running, "running", deadline_s)) return;
  say("watching until calls have been quick for {} s", watch_s);
  const Time last = real_time() + from_seconds(deadline_s + watch_s);
  Time until = real_time() + from_seconds(watch_s);
  Time call_at = real_time() + second;
  Progress before = progress();
  for (; real_time() < std::min(until, last); std::this_thread::sleep_for(window_min)) {
    if (real_time() >= call_at) {
      call_at = never;
      just_after();
    }
    const Progress now = progress();
    const std::uint64_t calls = now.timed - before.timed;
    if (calls < window_calls_min) continue;
    // The checker allows 1 in 100, but its windows slide, so they catch a burst that these split.
    if (400 * (now.slow - before.slow) > calls) until = real_time() + from_seconds(watch_s);
    before = now;
  }
}

void Overseer::drain() {
  finish_upgrade();
  run_.load.until = real_time();
  say("draining");
  tolerate(console_.tell_planners_to_drain());
  // A planner that rests sees the signal only afterwards.
  const double rest_s = plan_.process.idle_share > 0 ? plan_.process.rest_s : 0;
  await(&Progress::drained, "drained", deadline_s + plan_.calls.blocking_dequeue_wait_s + rest_s);
}

bool Overseer::await(std::uint32_t Progress::* count, std::string_view word, double limit_s) {
  const Time began = real_time();
  for (Time next_word = began + 2 * second;; std::this_thread::sleep_for(50ms)) {
    const std::uint32_t reached = progress().*count;
    const bool over = reached >= run_.processes || real_time() > began + from_seconds(limit_s);
    if (over || real_time() > next_word) {
      say("{} of {} processes {}", reached, run_.processes, word);
      next_word += 2 * second;
    }
    if (over) return reached >= run_.processes;
  }
}

}  // namespace perdure::lab
