#include "stub/clocks.h"

#include <sys/resource.h>

#include <ctime>

#include "stub/copy.h"
#include "stub/linux.h"

namespace perdure::stub {
namespace {

using Word [[gnu::aligned(1)]] = std::int64_t;

struct Request {
  Clock clock = Clock::count;
  /// Where the answer goes, and its size. None means a register.
  std::uint64_t address = 0;
  std::uint64_t size = 0;
  /// The nanoseconds in one unit of its second word.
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

/// A replay serves the first so many calls that qualify, so this depends on nothing but the call.
Request decode(int number, std::uint64_t first, std::uint64_t second) {
  if (number == SYS_clock_gettime) {
    return {clock_named(static_cast<clockid_t>(first)), second, sizeof(timespec)};
  }
  if (number == SYS_gettimeofday && second == 0) return {Clock::wall, first, sizeof(timeval), 1000};
  if (number == SYS_time && first == 0) return {Clock::wall};
  if (number == SYS_getrusage && static_cast<int>(first) == RUSAGE_SELF) {
    return {Clock::usage, second, sizeof(rusage), 1000};
  }
  return {};
}

std::int64_t read_host(Clock clock) {
  const clockid_t host = clock == Clock::wall  ? CLOCK_REALTIME
                         : clock < Clock::wall ? CLOCK_MONOTONIC
                                               : CLOCK_THREAD_CPUTIME_ID;
  return read_host_clock(host);
}

}  // namespace

std::optional<std::int64_t> serve_clock_read(int number, std::uint64_t first,
                                             std::uint64_t second) {
  const Request request = decode(number, first, second);
  Loan& loan = shared().mailbox.loan;
  const auto index = static_cast<unsigned>(request.clock);
  const std::uint32_t needed = request.clock == Clock::usage ? 2 : 1;
  if (request.clock == Clock::count || loan.used + needed > loan.room) return std::nullopt;
  if (loan.replaying == 0 && (loan.lent >> index & 1) == 0) return std::nullopt;

  // Zeros go first, so that a fault halfway leaves nothing that the log would have to repeat.
  static constexpr rusage zeros{};
  if (!copy_carefully(request.address, address_of(&zeros), request.size)) return std::nullopt;

  std::int64_t* readings = shared().readings + loan.used;
  if (loan.replaying == 0) {
    readings[0] = read_host(request.clock) + loan.offsets[index];
    if (request.clock == Clock::usage) readings[1] = loan.resident_kib;
  }
  loan.used += needed;

  auto* const words = reinterpret_cast<volatile Word*>(request.address);
  if (request.size > 0) {
    words[0] = readings[0] / nanoseconds_in_second;
    words[1] = readings[0] % nanoseconds_in_second / request.unit;
  }
  if (request.clock == Clock::usage) {
    words[2] = loan.system_ns / nanoseconds_in_second;
    words[3] = loan.system_ns % nanoseconds_in_second / request.unit;
    words[offsetof(rusage, ru_maxrss) / sizeof(Word)] = readings[1];
  }
  return request.size == 0 ? readings[0] / nanoseconds_in_second : 0;
}

}  // namespace perdure::stub
