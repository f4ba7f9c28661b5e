#include "stub/clocks.h"

#include <sys/resource.h>

#include <ctime>

#include "stub/clock_cache.h"
#include "stub/copy.h"
#include "stub/records.h"

namespace perdure::stub {
namespace {

using Word [[gnu::aligned(1)]] = std::int64_t;

// A log cannot take millions of readings a second. So a long Streak reads the clock in steps, and
// between those gains a nanosecond each time.
constexpr std::uint32_t exact_readings = 64;
constexpr std::int64_t steps_in_streak = 64;
constexpr std::int64_t step_ns_max = 100'000;
/// One in so many trapped reads goes to the node, which patches the places that it hears of often.
/// It is prime, so that each place in a loop gets its turn.
constexpr std::uint32_t counter_traps_per_stop = 127;

struct Request {
  Clock clock = Clock::count;
  /// Where the answer goes, and its size. None means a register.
  std::uint64_t address = 0;
  std::uint64_t size = 0;
  /// The nanoseconds in one unit of its second word, or of the register.
  std::int64_t unit = 1;
};

Clock clock_named(clockid_t clock) {
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_MONOTONIC_RAW) {
    return Clock::running;
  }
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) return Clock::wall;
  if (clock == CLOCK_PROCESS_CPUTIME_ID) return Clock::process_cpu;
  if (clock == CLOCK_THREAD_CPUTIME_ID) return Clock::thread_cpu;
  return clock == CLOCK_BOOTTIME ? Clock::boot : Clock::count;
}

Request decode(int number, std::uint64_t first, std::uint64_t second) {
  if (number == read_counter_call) return {Clock::running};
  if (number == SYS_clock_gettime) {
    return {clock_named(static_cast<clockid_t>(first)), second, sizeof(timespec)};
  }
  if (number == SYS_gettimeofday && second == 0) return {Clock::wall, first, sizeof(timeval), 1000};
  if (number == SYS_time && first == 0)
    return {.clock = Clock::wall, .unit = nanoseconds_in_second};
  if (number == SYS_getrusage && static_cast<int>(first) == RUSAGE_SELF) {
    return {Clock::usage, second, sizeof(rusage), 1000};
  }
  return {};
}

HostClock host_clock(Clock clock) {
  return clock == Clock::wall ? HostClock::wall : HostClock::monotonic;
}

std::int64_t read_host(Clock clock) {
  return clock > Clock::wall ? read_host_clock(CLOCK_THREAD_CPUTIME_ID)
                             : take_reading(host_clock(clock));
}

bool is_in_streak(Clock clock) {
  const Streak& streak = shared().state.streak;
  return streak.end != 0 && streak.end == shared().mailbox.loan.used && streak.clock == clock;
}

std::int64_t read_without_host(Clock clock) {
  const Loan& loan = shared().mailbox.loan;
  const bool is_logged = loan.mode != Loan::Mode::unlogged;
  const bool may_lag = is_logged
                           ? is_in_streak(clock) && shared().state.streak.length >= exact_readings
                           : !has_shared_memory();
  if (clock > Clock::wall || !may_lag || !reuse_reading(host_clock(clock))) return not_served;
  if (!is_logged)
    return latest_reading(host_clock(clock)) + loan.offsets[static_cast<unsigned>(clock)];
  Record& last = *(&next_record() - 1);
  return last.value + ++last.repeats;
}

std::int64_t note_reading(Clock clock, std::int64_t now) {
  const Loan& loan = shared().mailbox.loan;
  Streak& streak = shared().state.streak;
  if (!is_in_streak(clock) || now < streak.began_at) streak = {.clock = clock, .began_at = now};
  const std::int64_t age = now - streak.began_at;
  if (age >= __atomic_load_n(&loan.streak_ns_max, __ATOMIC_RELAXED)) return not_served;
  if (streak.length >= exact_readings) {
    Record& last = *(&next_record() - 1);
    const std::int64_t gain = now - last.value;
    if (gain > last.repeats && gain < step_ns_max && gain < age / steps_in_streak)
      return last.value + ++last.repeats;
  }
  add_note(now);
  ++streak.length;
  streak.end = loan.used;
  return now;
}

/// There must be room for a record.
std::int64_t read(Clock clock) {
  if (is_replaying()) return take_note();
  const Loan& loan = shared().mailbox.loan;
  const auto index = static_cast<unsigned>(clock);
  if ((loan.lent >> index & 1) == 0) return not_served;
  if (const std::int64_t cheap = read_without_host(clock); cheap != not_served) return cheap;
  const std::int64_t now = read_host(clock) + loan.offsets[index];
  if (clock == Clock::usage && now >= loan.usage_until) return not_served;
  return loan.mode == Loan::Mode::unlogged ? now : note_reading(clock, now);
}

/// Its own rdrand is one that nothing patches. If that fails, the node draws instead.
std::int64_t draw() {
  if (!has_records(1)) return not_served;
  if (is_replaying()) return take_note();
  std::int64_t number = 0;
  bool is_drawn = false;
  asm volatile("rdrand %0" : "=r"(number), "=@ccc"(is_drawn));
  // Some CPUs with faulty firmware claim success, and give all ones.
  if (!is_drawn || number == not_served || number == -1) return not_served;
  return shared().mailbox.loan.mode == Loan::Mode::unlogged ? number : add_note(number);
}

}  // namespace

[[gnu::flatten]] std::int64_t serve_clock_read(int number, std::uint64_t first,
                                               std::uint64_t second) {
  if (number == draw_call) return draw();
  const Request request = decode(number, first, second);
  if (request.clock == Clock::count || !has_records(request.clock == Clock::usage ? 2 : 1))
    return not_served;
  // This changes nothing, so neither does a call that is left to the node after all.
  if (request.size > 0 && !is_writable(request.address, request.size)) return not_served;
  const std::int64_t reading = read(request.clock);
  if (reading == not_served) return not_served;
  if (request.size == 0) return request.unit == 1 ? reading : reading / nanoseconds_in_second;

  auto* const words = reinterpret_cast<volatile Word*>(request.address);
  words[0] = reading / nanoseconds_in_second;
  const std::int64_t rest = reading % nanoseconds_in_second;
  words[1] = request.unit == 1 ? rest : rest / 1000;
  if (request.clock == Clock::usage) {
    const Loan& loan = shared().mailbox.loan;
    for (std::size_t i = 4; i < sizeof(rusage) / sizeof(Word); ++i) words[i] = 0;
    words[2] = loan.system_ns / nanoseconds_in_second;
    words[3] = loan.system_ns % nanoseconds_in_second / request.unit;
    words[offsetof(rusage, ru_maxrss) / sizeof(Word)] =
        is_replaying() ? take_note() : add_note(loan.resident_kib);
  }
  return 0;
}

bool serve_counter_read(mcontext_t& frame) {
  constexpr std::uint32_t rdtsc = 0x310f;
  constexpr std::uint32_t rdtscp = 0xf9010f;
  std::uint32_t code = 0;
  // It stops short if the next page is missing.
  copy_carefully(address_of(&code), frame.gregs[REG_RIP], 3);
  if (((code & 0xffff) != rdtsc && code != rdtscp) || !has_records(1) ||
      (!is_replaying() && ++shared().state.counter_traps % counter_traps_per_stop == 0)) {
    return false;
  }
  const std::int64_t ticks = read(Clock::running);
  if (ticks == not_served) return false;
  frame.gregs[REG_RAX] = ticks & UINT32_MAX;
  frame.gregs[REG_RDX] = ticks >> 32;
  if (code == rdtscp) frame.gregs[REG_RCX] = 0;
  frame.gregs[REG_RIP] += code == rdtscp ? 3 : 2;
  return true;
}

}  // namespace perdure::stub
