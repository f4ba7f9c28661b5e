// Clocks, sleeps and the alarm. Every CPU clock shows the time of the whole image.

#include <sys/syscall.h>
#include <sys/times.h>

#include "kernel/syscalls/families.h"
#include "kernel/system.h"
#include "kernel/waiting.h"

namespace perdure::kernel {
namespace {

/// AT_CLKTCK is 100.
constexpr Duration clock_tick = 10ms;
/// A faster alarm would leave the program no time between its handlers.
constexpr Duration alarm_interval_min = 100us;

/// clock_getcpuclockid(3) makes the negative ones.
bool is_cpu_clock(clockid_t clock) {
  return clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID || clock < 0;
}

bool is_clock(clockid_t clock) { return is_cpu_clock(clock) || reading_of(clock, {}); }

void let_stub_go_on(Syscall& call, stub::Clock clock, Duration reading, long resident_kib = 0) {
  call.system().clock_lender.anchor(clock, reading, call.process().space->guest(), resident_kib);
}

Reply sys_clock_gettime(Syscall& call, clockid_t clock, Address time) {
  if (!is_clock(clock)) return fail(EINVAL);
  const Duration reading = is_cpu_clock(clock) ? call.outside().read_cpu_time()
                                               : *reading_of(clock, call.outside().read_clocks());
  if (clock == CLOCK_PROCESS_CPUTIME_ID) let_stub_go_on(call, stub::Clock::process_cpu, reading);
  if (clock == CLOCK_THREAD_CPUTIME_ID) let_stub_go_on(call, stub::Clock::thread_cpu, reading);
  TRY(call.write(time, to_timespec(reading)));
  return 0;
}

Reply sys_clock_getres(Syscall& call, clockid_t clock, Address resolution) {
  if (!is_clock(clock)) return fail(EINVAL);
  TRY(call.write_if_asked(resolution, to_timespec(1ns)));
  return 0;
}

Reply sys_gettimeofday(Syscall& call, Address time, Address zone) {
  if (time != 0) TRY(call.write(time, to_timeval(call.outside().read_clocks().wall)));
  TRY(call.write_if_asked(zone, (struct timezone){}));
  return 0;
}

Reply sys_time(Syscall& call, Address time) {
  const std::int64_t seconds = call.outside().read_clocks().wall / 1s;
  TRY(call.write_if_asked(time, seconds));
  return seconds;
}

Reply sys_getrusage(Syscall& call, int who, Address usage_at) {
  if (who != RUSAGE_SELF && who != RUSAGE_THREAD && who != RUSAGE_CHILDREN) return fail(EINVAL);
  rusage usage{};
  if (who != RUSAGE_CHILDREN) {
    const Duration used = call.outside().read_cpu_time();
    usage.ru_utime = to_timeval(used);
    usage.ru_maxrss = static_cast<long>(call.process().memory_bytes() >> 10);
    if (who == RUSAGE_SELF) let_stub_go_on(call, stub::Clock::usage, used, usage.ru_maxrss);
  }
  TRY(call.write(usage_at, usage));
  return 0;
}

Reply sys_times(Syscall& call, Address times) {
  if (times != 0)
    TRY(call.write(times, tms{.tms_utime = call.outside().read_cpu_time() / clock_tick}));
  return call.outside().read_clocks().running / clock_tick;
}

Reply sys_clock_nanosleep(Syscall& call, clockid_t clock, int flags, Address time_at,
                          Address left_at) {
  if (!reading_of(clock, {})) return fail(EINVAL);
  const bool absolute = (flags & TIMER_ABSTIME) != 0;
  const Wait wait(call);
  if (!call.thread().progress->repeated_attempt) {
    const timespec asked = TRY(call.read<timespec>(time_at));
    const Duration time = TRY(to_duration(asked));
    if (absolute) {
      TRY(wait.limit_until(clock, time));
    } else {
      wait.limit_to(time);
    }
  }
  if (wait.expired()) return 0;
  const std::unexpected<Error> outcome = wait.park();
  if (outcome.error().code == EINTR && !absolute && left_at != 0) {
    TRY(call.write(left_at, to_timespec(wait.time_left())));
  }
  return outcome;
}

Reply sys_nanosleep(Syscall& call, Address time, Address left) {
  return sys_clock_nanosleep(call, CLOCK_MONOTONIC, 0, time, left);
}

itimerval alarm_left(const Syscall& call) {
  const std::optional<Alarm>& alarm = call.process().alarm;
  if (!alarm) return {};
  // Zero would mean that there is none.
  const Duration left = std::max<Duration>(alarm->at - call.outside().read_clocks().running, 1us);
  return {to_timeval(alarm->interval), to_timeval(left)};
}

void set_alarm(const Syscall& call, Duration delay, Duration interval) {
  call.process().alarm.reset();
  if (delay == 0ns) return;
  if (interval > 0ns) interval = std::max(interval, alarm_interval_min);
  call.process().alarm = {call.outside().read_clocks().running + delay, interval};
}

Reply sys_getitimer(Syscall& call, int which, Address timer) {
  if (which != ITIMER_REAL) return call.unsupported("interval timer on CPU time", EINVAL);
  TRY(call.write(timer, alarm_left(call)));
  return 0;
}

Reply sys_setitimer(Syscall& call, int which, Address timer_at, Address old_at) {
  if (which != ITIMER_REAL) return call.unsupported("interval timer on CPU time", EINVAL);
  const itimerval timer = timer_at != 0 ? TRY(call.read<itimerval>(timer_at)) : itimerval{};
  const Duration delay = TRY(to_duration(timer.it_value));
  const Duration interval = TRY(to_duration(timer.it_interval));
  if (old_at != 0) TRY(call.write(old_at, alarm_left(call)));
  set_alarm(call, delay, interval);
  return 0;
}

Reply sys_alarm(Syscall& call, std::uint32_t seconds) {
  const Duration left = TRY(to_duration(alarm_left(call).it_value));
  set_alarm(call, std::chrono::seconds{seconds}, 0ns);
  return left == 0ns ? 0 : std::max(std::chrono::round<std::chrono::seconds>(left), 1s).count();
}

}  // namespace

void add_time_calls(Table& table) {
  table.add(SYS_clock_gettime, "clock_gettime", sys_clock_gettime);
  table.add(SYS_clock_getres, "clock_getres", sys_clock_getres);
  table.add(SYS_gettimeofday, "gettimeofday", sys_gettimeofday);
  table.add(SYS_time, "time", sys_time);
  table.add(SYS_getrusage, "getrusage", sys_getrusage);
  table.add(SYS_times, "times", sys_times);
  table.add(SYS_clock_nanosleep, "clock_nanosleep", sys_clock_nanosleep);
  table.add(SYS_nanosleep, "nanosleep", sys_nanosleep);
  table.add(SYS_getitimer, "getitimer", sys_getitimer);
  table.add(SYS_setitimer, "setitimer", sys_setitimer);
  table.add(SYS_alarm, "alarm", sys_alarm);
  table.add_constant(SYS_clock_settime, "clock_settime", -EPERM);
  table.add_constant(SYS_settimeofday, "settimeofday", -EPERM);
}

}  // namespace perdure::kernel
