#pragma once

#include <sys/time.h>

#include <ctime>
#include <optional>

#include "base/time.h"
#include "kernel/signals/signal_set.h"
#include "kernel/syscall.h"
#include "kernel/time/deadline.h"

namespace perdure::kernel {

/// Blocks like files::waiting(), but after a signal's handler the call always starts again.
inline constexpr int restarting_code = -3;
[[nodiscard]] inline std::unexpected<Error> waiting_through_signals() {
  return fail(restarting_code);
}

/// How long a call may wait. Absent for no limit.
using Timeout = std::optional<Duration>;

/// A system call's wait for an event, a timeout or a signal. Make it afresh at each attempt.
class Wait {
 public:
  explicit Wait(const Syscall& call) : call_(call) {}

  /// These two act only at the first attempt. Until then, no clock is read.
  void limit_to(Timeout timeout) const;
  /// `clock` is one that `reading_of` knows. With `is_absolute`, `time` is a reading of it.
  void limit_on(clockid_t clock, Duration time, bool is_absolute) const;
  /// Replaces the thread's signal mask until the call ends, unless `address` is null.
  Result<> use_mask(Address address, std::size_t size) const;

  [[nodiscard]] bool expired() const;
  /// Reads the clock, if there is a limit.
  [[nodiscard]] Duration time_left() const;
  /// EINTR if a signal must be acted on, whatever SA_RESTART says. Otherwise it blocks.
  [[nodiscard]] std::unexpected<Error> block() const;
  /// The same, for a wait that only a signal or the timeout can end.
  [[nodiscard]] std::unexpected<Error> park() const;
  /// For a poll that has found nothing ready: succeeds once `timeout` is over.
  Result<> time_out_or_block(Timeout timeout) const;

 private:
  const Syscall& call_;
};

/// EINVAL if it is negative or malformed. Anything past a century is cut to that.
[[nodiscard]] Result<Duration> to_duration(timespec time);
[[nodiscard]] Result<Duration> to_duration(timeval time);
[[nodiscard]] timespec to_timespec(Duration time);
[[nodiscard]] timeval to_timeval(Duration time);
/// From a timespec, or a null pointer.
[[nodiscard]] Result<Timeout> read_timeout(const Syscall& call, Address address);
/// A negative number is no limit.
[[nodiscard]] Timeout timeout_of_ms(int milliseconds);
/// What keeps a deadline that is given on `clock`. As on Linux, a length of time on the wall clock
/// is unmoved by its jumps.
[[nodiscard]] TimeBase base_for(const Syscall& call, clockid_t clock, bool is_absolute);
/// False for the clocks that Linux can read but not wait on.
[[nodiscard]] bool can_wait_on(const Syscall& call, clockid_t clock);
/// What `clock` shows, or nothing if it is not one of these.
[[nodiscard]] std::optional<Duration> reading_of(clockid_t clock, const outside::Clocks& clocks);
/// The time away that the monotonic clock has counted. The running time of perdure.h never does.
[[nodiscard]] Duration counted_outages(System& system);

}  // namespace perdure::kernel
