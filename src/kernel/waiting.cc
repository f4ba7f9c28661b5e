#include "kernel/waiting.h"

#include <algorithm>

#include "kernel/signals/delivery.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Long enough for any wait, and short enough that sums of two do not overflow.
constexpr std::chrono::seconds duration_max = std::chrono::years(100);

}  // namespace

void Wait::limit_to(Timeout timeout) const {
  Progress& progress = *call_.thread().progress;
  if (progress.repeated_attempt || !timeout) return;
  if (progress.began_at) {
    progress.deadline = {*progress.began_at + *timeout};
  } else {
    progress.deadline = {*timeout == 0ns ? 0ns
                                         : call_.outside().time.read_clocks().running + *timeout};
  }
}

void Wait::limit_on(clockid_t clock, Duration time, bool is_absolute) const {
  Progress& progress = *call_.thread().progress;
  if (progress.repeated_attempt) return;
  const TimeBase base = base_for(call_, clock, is_absolute);
  if (is_absolute && clock == CLOCK_MONOTONIC) {
    progress.deadline = {time};
  } else if (is_absolute || (time > 0ns && !progress.began_at)) {
    const outside::Clocks now = call_.outside().time.read_clocks();
    const Duration length = is_absolute ? time - *reading_of(clock, now) : time;
    progress.deadline = {reading_on(base, now) + length, base};
  } else {
    limit_to(time);
  }
}

Result<> Wait::use_mask(Address address, std::size_t size) const {
  Thread& thread = call_.thread();
  if (address == 0 || thread.mask_to_restore) return {};
  if (size != sizeof(SignalSet)) return fail(EINVAL);
  const SignalSet mask = TRY(call_.read<SignalSet>(address));
  thread.mask_to_restore = std::exchange(thread.mask, mask & ~uncatchable_signals);
  return {};
}

bool Wait::expired() const {
  const std::optional<Deadline>& deadline = call_.thread().progress->deadline;
  return deadline && deadline->is_due(call_.outside().time.last_clocks());
}

Duration Wait::time_left() const {
  const std::optional<Deadline>& deadline = call_.thread().progress->deadline;
  if (!deadline || expired()) return 0ns;
  return std::max(deadline->left(call_.outside().time.read_clocks()), 0ns);
}

std::unexpected<Error> Wait::block() const {
  return next_signal(call_.system(), call_.thread()) ? fail(EINTR) : files::waiting();
}

std::unexpected<Error> Wait::park() const {
  call_.thread().progress->parked = true;
  return block();
}

Result<> Wait::time_out_or_block(Timeout timeout) const {
  limit_to(timeout);
  if (expired()) return {};
  return block();
}

Result<Duration> to_duration(timespec time) {
  if (time.tv_sec < 0 || time.tv_nsec < 0 || Duration{time.tv_nsec} >= 1s) return fail(EINVAL);
  return std::min(std::chrono::seconds{time.tv_sec}, duration_max) + Duration{time.tv_nsec};
}

Result<Duration> to_duration(timeval time) {
  if (time.tv_usec < 0 || time.tv_usec >= 1s / 1us) return fail(EINVAL);
  return to_duration(timespec{time.tv_sec, time.tv_usec * (1us / 1ns)});
}

timespec to_timespec(Duration time) { return {time / 1s, time % 1s / 1ns}; }
timeval to_timeval(Duration time) { return {time / 1s, time % 1s / 1us}; }

Result<Timeout> read_timeout(const Syscall& call, Address address) {
  if (address == 0) return std::nullopt;
  const timespec time = TRY(call.read<timespec>(address));
  return TRY(to_duration(time));
}

Timeout timeout_of_ms(int milliseconds) {
  return milliseconds < 0 ? Timeout{} : std::chrono::milliseconds{milliseconds};
}

TimeBase base_for(const Syscall& call, clockid_t clock, bool is_absolute) {
  if (call.has(quirk::simple_timers)) return TimeBase::running;
  if (clock == CLOCK_BOOTTIME) return TimeBase::boot;
  const bool is_wall = clock == CLOCK_REALTIME || clock == CLOCK_TAI;
  return is_wall && is_absolute ? TimeBase::wall : TimeBase::running;
}

Duration counted_outages(System& system) {
  const bool counts = system.vfs().spec().clock() == outside::Spec::WALL &&
                      !system.has(quirk::outages_in_running_time);
  return counts ? system.outside().time.resumes().away : Duration{};
}

bool can_wait_on(const Syscall& call, clockid_t clock) {
  return call.has(quirk::simple_timers) ||
         (clock != CLOCK_MONOTONIC_RAW && clock != CLOCK_MONOTONIC_COARSE &&
          clock != CLOCK_REALTIME_COARSE);
}

std::optional<Duration> reading_of(clockid_t clock, const outside::Clocks& clocks) {
  switch (clock) {
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_COARSE:
    case CLOCK_MONOTONIC_RAW:
      return clocks.running;
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
    case CLOCK_TAI:
      return clocks.wall;
    case CLOCK_BOOTTIME:
      return clocks.boot;
    default:
      return std::nullopt;
  }
}

}  // namespace perdure::kernel
