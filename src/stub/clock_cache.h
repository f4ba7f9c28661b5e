#pragma once

#include <cstdint>
#include <utility>

#include "stub/linux.h"

/// The stub cannot run rdtsc, so each reading of the host's clock is a system call, and solvers
/// make millions a second. A thread that does so uses each reading again, for as many reads as it
/// usually makes in 50 µs.
///
/// It may stop reading at any time. So every trip to the node spoils the cache, as does the host's
/// next tick at which the program is computing. All threads share the latest reading, so none sees
/// an earlier time than another has seen. Other address spaces do not, so one that shares memory
/// with them, and runs beside them, uses no reading again.
namespace perdure::stub {

enum class HostClock : std::uint8_t { monotonic, wall };

/// Once, before the filter. Without the timer no reading is used again.
void make_clock_timer();

inline ClockCache& common_cache() {
  return reinterpret_cast<Shared*>(shared_address)->state.clock_cache;
}

inline ClockCache::Rate& rate_of(HostClock clock) {
  return shared().state.clock_cache.rates[std::to_underlying(clock)];
}

inline std::int64_t latest_reading(HostClock clock) {
  return __atomic_load_n(&common_cache().latest[std::to_underlying(clock)], __ATOMIC_SEQ_CST);
}

inline std::uint64_t cache_epoch() {
  return __atomic_load_n(&common_cache().epoch, __ATOMIC_SEQ_CST);
}

/// Counts one more use of the latest reading. False if the host must be asked.
[[nodiscard]] inline bool reuse_reading(HostClock clock) {
  ClockCache::Rate& rate = rate_of(clock);
  if (rate.reuses_left == 0 || shared().state.clock_cache.valid_in_epoch != cache_epoch()) {
    return false;
  }
  --rate.reuses_left;
  ++rate.reads_in_window;
  return true;
}

[[nodiscard]] std::int64_t take_reading(HostClock clock);

inline void note_shared_memory() {
  __atomic_store_n(&common_cache().has_shared_memory, 1, __ATOMIC_SEQ_CST);
}

inline bool has_shared_memory() {
  return __atomic_load_n(&common_cache().has_shared_memory, __ATOMIC_SEQ_CST) != 0;
}

/// Time may have passed.
void spoil_readings();
void on_clock_timer();

}  // namespace perdure::stub
