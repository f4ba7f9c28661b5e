#include "kit/freeze_watch.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <csignal>
#include <utility>

#include "base/file.h"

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

/// Of the thread whose `schedstat` that is, in all. Zero if the kernel keeps no such count.
Duration time_waited_for_core(const Result<Fd>& schedstat) {
  std::array<char, 64> text{};
  if (!schedstat || ::pread(schedstat->get(), text.data(), text.size(), 0) < 0) return {};
  Duration::rep waited = 0;
  const auto* const space = std::ranges::find(text, ' ');
  if (space != text.end()) std::from_chars(space + 1, text.cend(), waited);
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
  const Result<Fd> schedstat = open_file("/proc/thread-self/schedstat", O_RDONLY);
  const std::function<Duration()> time_waited = [&] { return time_waited_for_core(schedstat); };
  Duration waited{};
  for (long halted = 0; !stop.stop_requested();) {
    const bool was_cut_short = !sleep_whole_period();
    const auto [now, in_all] = read_clock_with(time_waited);
    const long before = std::exchange(halted, halts());
    const bool was_stopped = was_cut_short || halted > before + 1;
    const Duration waited_before = std::exchange(waited, std::max(waited, in_all));
    const WatchGap gap{now - looked_at_.load(), waited - waited_before, was_stopped};
    total_ = total_.load() + gap.time_frozen();
    looked_at_ = now;
    looked_at_.notify_all();
  }
}

Duration FreezeWatch::total() {
  const auto asked_at = Clock::now();
  for (auto last = looked_at_.load(); asked_at - last > stop_min; last = looked_at_.load()) {
    looked_at_.wait(last);
  }
  return total_;
}

}  // namespace perdure::kit
