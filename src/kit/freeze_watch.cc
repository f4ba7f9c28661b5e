#include "kit/freeze_watch.h"

#include <sys/resource.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <utility>

namespace perdure::kit {
namespace {

constexpr Duration period = 50ms;
/// A shorter gap is as much as a throttled process meets all the time.
constexpr Duration stop_min = 4 * period;
/// Linux knows nothing of a virtual machine's pause. A shorter gap may be only a busy machine's.
constexpr Duration pause_min = 1s;

/// How often this thread has slept or been stopped. A wait for a core is not counted.
long halts() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

/// This thread's, in all. Zero if the kernel keeps no such count.
Duration time_waited_for_core() {
  Duration::rep ran = 0;
  Duration::rep waited = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran >> waited;
  return Duration(waited);
}

/// Unlike other sleeps, this one fails after a stop, even if that came before it began to wait.
bool sleep_whole_period() {
  const sigset_t none{};
  const timespec length{.tv_sec = 0, .tv_nsec = period.count()};
  return ::sigtimedwait(&none, nullptr, &length) < 0 && errno == EAGAIN;
}

}  // namespace

std::pair<std::chrono::steady_clock::time_point, Duration> read_clock_with(
    const std::function<Duration()>& time_waited) {
  for (Duration waited = time_waited();;) {
    const auto now = std::chrono::steady_clock::now();
    const Duration before = std::exchange(waited, time_waited());
    if (waited == before) return {now, waited};
  }
}

Duration WatchGap::time_frozen() const {
  const Duration asleep = length - waited_for_core;
  return asleep > (was_stopped ? stop_min : pause_min) ? asleep - period : Duration{};
}

FreezeWatch::FreezeWatch() : thread_([this](const std::stop_token& stop) { watch(stop); }) {}

void FreezeWatch::watch(const std::stop_token& stop) {
  Duration waited{};
  for (long halted = 0; !stop.stop_requested();) {
    const bool was_cut_short = !sleep_whole_period();
    const std::scoped_lock lock(mutex_);
    const auto [now, in_all] = read_clock_with(time_waited_for_core);
    const long before = std::exchange(halted, halts());
    const bool was_stopped = was_cut_short || halted > before + 1;
    const Duration waited_before = std::exchange(waited, std::max(waited, in_all));
    const WatchGap gap{now - std::exchange(looked_at_, now), waited - waited_before, was_stopped};
    total_ += gap.time_frozen();
    looked_.notify_all();
  }
}

Duration FreezeWatch::total() {
  std::unique_lock lock(mutex_);
  const auto asked_at = Clock::now();
  looked_.wait(lock, [&] { return asked_at - looked_at_ <= stop_min; });
  return total_;
}

}  // namespace perdure::kit
