#include "stub/clock_cache.h"

#include <csignal>

namespace perdure::stub {
namespace {

/// A thread's rate is taken over so many reads, unless they take longer than this.
constexpr std::uint32_t window_reads = 4096;
constexpr std::int64_t window_ns_max = 40'000'000;
constexpr std::int64_t reuse_ns = 50'000;
constexpr std::int64_t reuses_max = 63;

void follow(ClockCache::Rate& rate, std::int64_t now) {
  const std::int64_t age = now - rate.window_began_at;
  const bool is_quick = age >= 0 && age < window_ns_max;
  if (is_quick && ++rate.reads_in_window < window_reads) return;
  const std::int64_t reuses = is_quick ? reuse_ns * window_reads / (age + 1) : 0;
  rate.reuses = reuses < reuses_max ? reuses : reuses_max;
  rate.window_began_at = now;
  rate.reads_in_window = 0;
}

bool set_timer() {
  if (__atomic_exchange_n(&common_cache().is_timer_set, 1, __ATOMIC_SEQ_CST) != 0) return true;
  // Linux looks at a timer of CPU time only at its ticks.
  const itimerspec once{.it_value = {0, 200'000}};
  if (system_call(SYS_timer_settime, clock_timer_id, 0, address_of(&once)) == 0) return true;
  on_clock_timer();
  return false;
}

}  // namespace

void make_clock_timer() {
  const sigevent event{.sigev_signo = interrupt_signal, .sigev_notify = SIGEV_SIGNAL};
  int id = 0;
  system_call(SYS_timer_create, CLOCK_PROCESS_CPUTIME_ID, address_of(&event), address_of(&id));
}

std::int64_t take_reading(HostClock clock) {
  ClockCache& own = shared().state.clock_cache;
  own.valid_in_epoch = cache_epoch();
  std::int64_t* const latest = &common_cache().latest[std::to_underlying(clock)];
  // This one is older than ours, even if the wall clock has been set back since. Others may not be.
  std::int64_t other = latest_reading(clock);
  const std::int64_t now =
      read_host_clock(clock == HostClock::wall ? CLOCK_REALTIME : CLOCK_MONOTONIC);
  while (!__atomic_compare_exchange_n(latest, &other, now, false, __ATOMIC_SEQ_CST,
                                      __ATOMIC_SEQ_CST) &&
         other < now) {
  }
  for (ClockCache::Rate& rate : own.rates) rate.reuses_left = 0;
  ClockCache::Rate& rate = rate_of(clock);
  follow(rate, now);
  if (rate.reuses > 0 && set_timer()) rate.reuses_left = rate.reuses;
  return now;
}

void spoil_readings() { __atomic_add_fetch(&common_cache().epoch, 1, __ATOMIC_SEQ_CST); }

void on_clock_timer() {
  __atomic_store_n(&common_cache().is_timer_set, 0, __ATOMIC_SEQ_CST);
  spoil_readings();
}

}  // namespace perdure::stub
