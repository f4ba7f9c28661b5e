// Clocks and sleeps.

#include <sys/syscall.h>
#include <sys/times.h>

#include "kernel/syscalls/families.h"
#include "kernel/system.h"
#include "kernel/time/cpu_time.h"
#include "kernel/usage.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

bool is_clock(const Syscall& call, clockid_t clock) {
  if (!is_cpu_clock(clock)) return reading_of(clock, {}).has_value();
  return is_usable_cpu_clock(call.system(), clock, call.thread());
}

Duration read_clock(const Syscall& call, clockid_t clock) {
  if (!is_cpu_clock(clock)) return *reading_of(clock, read_clocks_for_program(call.system()));
  charge_cpu_time(call.system());
  return *cpu_time_on(call.system(), pin_cpu_clock(clock, call.thread()));
}

void let_stub_go_on(Syscall& call, stub::Clock clock, Duration reading) {
  call.system().lender.anchor(clock, reading, call.process().space->guest());
}

Reply sys_clock_gettime(Syscall& call, clockid_t clock, Address time) {
  if (!is_clock(call, clock)) return fail(EINVAL);
  const Duration reading = read_clock(call, clock);
  if (clock == CLOCK_PROCESS_CPUTIME_ID) let_stub_go_on(call, stub::Clock::process_cpu, reading);
  if (clock == CLOCK_THREAD_CPUTIME_ID) let_stub_go_on(call, stub::Clock::thread_cpu, reading);
  TRY(call.write(time, to_timespec(reading)));
  return 0;
}

Reply sys_clock_getres(Syscall& call, clockid_t clock, Address resolution) {
  if (!is_clock(call, clock)) return fail(EINVAL);
  TRY(call.write_if_asked(resolution, to_timespec(1ns)));
  return 0;
}

Reply sys_gettimeofday(Syscall& call, Address time, Address zone) {
  if (time != 0) TRY(call.write(time, to_timeval(read_clock(call, CLOCK_REALTIME))));
  TRY(call.write_if_asked(zone, (struct timezone){}));
  return 0;
}

Reply sys_time(Syscall& call, Address time) {
  const std::int64_t seconds = read_clock(call, CLOCK_REALTIME) / 1s;
  TRY(call.write_if_asked(time, seconds));
  return seconds;
}

Reply sys_read_counter(Syscall& call) { return read_clock(call, CLOCK_MONOTONIC).count(); }

Reply sys_getrusage(Syscall& call, int who, Address usage_at) {
  if (who != RUSAGE_SELF && who != RUSAGE_THREAD && who != RUSAGE_CHILDREN) return fail(EINVAL);
  Process& process = call.process();
  rusage usage = to_rusage(process.children_cpu_time, process.children_peak_bytes);
  if (who != RUSAGE_CHILDREN) {
    charge_cpu_time(call.system());
    if (!call.has(quirk::rough_usage)) observe_residence(call.system(), process);
    const std::uint64_t peak =
        call.has(quirk::rough_usage) ? process.memory_bytes() : process.peak_bytes;
    usage = to_rusage(who == RUSAGE_SELF ? process.cpu_time : call.thread().cpu_time, peak);
    if (who == RUSAGE_SELF)
      call.system().lender.anchor_usage(process, peak, call.system().emulation());
  }
  TRY(call.write(usage_at, usage));
  return 0;
}

Reply sys_times(Syscall& call, Address times) {
  if (times != 0) {
    charge_cpu_time(call.system());
    const CpuTime own = call.process().cpu_time;
    const CpuTime children = call.process().children_cpu_time;
    TRY(call.write(times, tms{own.user() / clock_tick, own.system / clock_tick,
                              children.user() / clock_tick, children.system / clock_tick}));
  }
  return call.outside().time.read_clocks().running / clock_tick;
}

Reply sys_clock_nanosleep(Syscall& call, clockid_t clock, int flags, Address time_at,
                          Address left_at) {
  if (is_cpu_clock(clock) && is_clock(call, clock) && !call.has(quirk::unreported_unsupported)) {
    if (clock == CLOCK_THREAD_CPUTIME_ID) return fail(EOPNOTSUPP);
    return call.unsupported("sleep on a CPU clock", EOPNOTSUPP);
  }
  if (!reading_of(clock, {})) return fail(EINVAL);
  if (!can_wait_on(call, clock)) return fail(EOPNOTSUPP);
  const bool absolute = (flags & TIMER_ABSTIME) != 0;
  const Wait wait(call);
  if (!call.thread().progress->repeated_attempt) {
    const timespec asked = TRY(call.read<timespec>(time_at));
    wait.limit_on(clock, TRY(to_duration(asked)), absolute);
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

}  // namespace

void add_time_calls(Table& table) {
  table.add(SYS_clock_gettime, "clock_gettime", sys_clock_gettime);
  table.add(SYS_clock_getres, "clock_getres", sys_clock_getres);
  table.add(SYS_gettimeofday, "gettimeofday", sys_gettimeofday);
  table.add(SYS_time, "time", sys_time);
  table.add(stub::read_counter_call, "perdure_read_counter", sys_read_counter);
  table.add(SYS_getrusage, "getrusage", sys_getrusage);
  table.add(SYS_times, "times", sys_times);
  table.add(SYS_clock_nanosleep, "clock_nanosleep", sys_clock_nanosleep);
  table.add(SYS_nanosleep, "nanosleep", sys_nanosleep);
  table.add_constant(SYS_clock_settime, "clock_settime", -EPERM);
  table.add_constant(SYS_settimeofday, "settimeofday", -EPERM);
}

}  // namespace perdure::kernel
