// The alarm, interval timers, POSIX timers and timerfd. ../timers.h makes them expire.

#include "kernel/time/timers.h"

#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <set>

#include "kernel/objects/timer_file.h"
#include "kernel/syscalls/families.h"
#include "kernel/time/cpu_time.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// For each process. Past it, timer_create(2) fails with EAGAIN.
constexpr int timers_max = 1024;

/// The start of struct sigevent.
struct Notice {
  std::uint64_t value;
  int signal;
  int how;
  int thread;
};

/// Call just after the clock has been read. `cpu_time` is its reading, if it is a CPU clock.
Result<Countdown> countdown_for(const Syscall& call, clockid_t clock, itimerspec setting, int flags,
                                Duration cpu_time = {}) {
  if (call.has(quirk::simple_timers)) {
    const Duration interval = TRY(to_duration(setting.it_interval));
    if (interval > 0ns) setting.it_interval = to_timespec(std::max(interval, signal_interval_min));
  }
  const bool is_absolute = (flags & TIMER_ABSTIME) != 0;
  if (is_cpu_clock(clock)) return Countdown::from(setting, is_absolute ? 0ns : cpu_time);
  const outside::Clocks now = call.outside().time.last_clocks();
  const TimeBase base = base_for(call, clock, is_absolute);
  const Duration origin = reading_on(base, now) - (is_absolute ? *reading_of(clock, now) : 0ns);
  return Countdown::from(setting, origin, base);
}

itimerspec setting_of(const Syscall& call, const Timer& timer) {
  if (!timer.countdown.next()) return {};
  return timer.countdown.setting(read_timer_clock(call.system(), timer));
}

/// Gives the setting that it had.
Result<itimerspec> set_timer(const Syscall& call, Timer& timer, itimerspec setting, int flags) {
  const Duration now = read_timer_clock(call.system(), timer);
  const Countdown fresh = TRY(countdown_for(call, timer.clock, setting, flags, now));
  if (!call.has(quirk::simple_timers)) timer.overruns = 0;
  timer.check_at = 0ns;
  return std::exchange(timer.countdown, fresh).setting(now);
}

/// The virtual and profiling timers share a clock.
Result<Timer*> interval_timer(const Syscall& call, int which) {
  constexpr std::array signals{SIGALRM, SIGVTALRM, SIGPROF};
  if (which < 0 || std::cmp_greater_equal(which, signals.size())) return fail(EINVAL);
  const clockid_t clock = which == ITIMER_REAL
                              ? CLOCK_MONOTONIC
                              : pin_cpu_clock(CLOCK_PROCESS_CPUTIME_ID, call.thread());
  const Timer unset{.clock = clock, .signal = signals.at(which)};
  return &call.process().timers.try_emplace(-1 - which, unset).first->second;
}

itimerval coarse(const itimerspec& setting) {
  return {to_timeval(*to_duration(setting.it_interval)),
          to_timeval(*to_duration(setting.it_value))};
}

Reply sys_getitimer(Syscall& call, int which, Address setting) {
  TRY(call.write(setting, coarse(setting_of(call, *TRY(interval_timer(call, which))))));
  return 0;
}

Reply sys_setitimer(Syscall& call, int which, Address setting_at, Address old_at) {
  Timer& timer = *TRY(interval_timer(call, which));
  const itimerval given = setting_at != 0 ? TRY(call.read<itimerval>(setting_at)) : itimerval{};
  const itimerspec setting{to_timespec(TRY(to_duration(given.it_interval))),
                           to_timespec(TRY(to_duration(given.it_value)))};
  TRY(call.write_if_asked(old_at, coarse(TRY(set_timer(call, timer, setting, 0)))));
  return 0;
}

Reply sys_alarm(Syscall& call, std::uint32_t seconds) {
  Timer& timer = *TRY(interval_timer(call, ITIMER_REAL));
  const Duration left = TRY(to_duration(TRY(set_timer(call, timer, {{}, {seconds}}, 0)).it_value));
  return left == 0ns ? 0 : std::max(std::chrono::round<std::chrono::seconds>(left), 1s).count();
}

Result<Timer> new_timer(const Syscall& call, clockid_t clock, const Notice& notice) {
  if (is_cpu_clock(clock)) {
    if (!is_usable_cpu_clock(call.system(), clock, call.thread())) return fail(EINVAL);
    clock = pin_cpu_clock(clock, call.thread());
  } else if (!reading_of(clock, {})) {
    return fail(EINVAL);
  }
  if (!can_wait_on(call, clock)) return fail(EOPNOTSUPP);
  if (notice.how == SIGEV_NONE) return Timer{.clock = clock};
  if (!is_signal(notice.signal)) return fail(EINVAL);
  Timer timer{.clock = clock, .signal = notice.signal, .value = notice.value};
  if (notice.how == SIGEV_SIGNAL) return timer;
  const Thread* thread = call.system().find_thread(notice.thread);
  if (notice.how != SIGEV_THREAD_ID || thread == nullptr || &thread->process != &call.process()) {
    return fail(EINVAL);
  }
  timer.thread = notice.thread;
  return timer;
}

/// The IDs in the pending signals of timers. A deleted timer keeps its ID until its signal is
/// taken.
std::set<int> ids_in_signals(const Syscall& call) {
  std::set<int> ids;
  if (call.has(quirk::lossy_signal_queue)) return ids;
  const auto add = [&](const PendingSignals& pending) {
    for (const siginfo_t& info : pending) {
      if (info.si_code == SI_TIMER) ids.insert(info.si_timerid);
    }
  };
  add(call.process().pending);
  for (const Thread* thread : call.system().threads_of(call.process())) add(thread->pending);
  return ids;
}

Reply sys_timer_create(Syscall& call, clockid_t clock, Address notice_at, Address id_at) {
  std::map<int, Timer>& timers = call.process().timers;
  const std::set<int> signalled = ids_in_signals(call);
  int id = 0;
  while (timers.contains(id) || signalled.contains(id)) ++id;
  if (id >= timers_max) return fail(EAGAIN);
  Notice notice{static_cast<std::uint64_t>(id), SIGALRM, SIGEV_SIGNAL};
  if (notice_at != 0) notice = TRY(call.read<Notice>(notice_at));
  const Timer timer = TRY(new_timer(call, clock, notice));
  TRY(call.write(id_at, id));
  timers.emplace(id, timer);
  return 0;
}

Result<Timer*> posix_timer(const Syscall& call, int id) {
  if (id < 0 || !call.process().timers.contains(id)) return fail(EINVAL);
  return &call.process().timers.at(id);
}

Reply sys_timer_settime(Syscall& call, int id, int flags, Address setting_at, Address old_at) {
  Timer& timer = *TRY(posix_timer(call, id));
  const auto setting = TRY(call.read<itimerspec>(setting_at));
  TRY(call.write_if_asked(old_at, TRY(set_timer(call, timer, setting, flags))));
  return 0;
}

Reply sys_timer_gettime(Syscall& call, int id, Address setting) {
  TRY(call.write(setting, setting_of(call, *TRY(posix_timer(call, id)))));
  return 0;
}

Reply sys_timer_getoverrun(Syscall& call, int id) { return TRY(posix_timer(call, id))->overruns; }

Reply sys_timer_delete(Syscall& call, int id) {
  TRY(posix_timer(call, id));
  call.process().timers.erase(id);
  return 0;
}

Reply sys_timerfd_create(Syscall& call, clockid_t clock, int flags) {
  if (!reading_of(clock, {}) || (flags & ~(TFD_NONBLOCK | TFD_CLOEXEC)) != 0) return fail(EINVAL);
  if (!can_wait_on(call, clock) || (clock == CLOCK_TAI && !call.has(quirk::simple_timers)))
    return fail(EINVAL);
  const auto timer = std::make_shared<TimerFile>(call.system(), clock, flags);
  return TRY(call.process().descriptors.add(timer, (flags & TFD_CLOEXEC) != 0));
}

Result<std::shared_ptr<TimerFile>> timer_file_of(const Syscall& call, int descriptor) {
  auto timer = std::dynamic_pointer_cast<TimerFile>(TRY(call.caller().file(descriptor)));
  if (!timer) return fail(EINVAL);
  return timer;
}

/// Expiries that have not been read do not show.
itimerspec setting_of(const TimerFile& timer, const outside::Clocks& clocks) {
  Countdown countdown = timer.countdown();
  const Duration now = countdown.now(clocks);
  countdown.expire(now);
  return countdown.setting(now);
}

Reply sys_timerfd_settime(Syscall& call, int descriptor, int flags, Address setting_at,
                          Address old_at) {
  static_assert(TFD_TIMER_ABSTIME == TIMER_ABSTIME);
  if ((flags & ~(TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET)) != 0) return fail(EINVAL);
  const auto timer = TRY(timer_file_of(call, descriptor));
  const auto setting = TRY(call.read<itimerspec>(setting_at));
  const outside::Clocks now = call.outside().time.read_clocks();
  const Countdown fresh = TRY(countdown_for(call, timer->clock(), setting, flags));
  TRY(call.write_if_asked(old_at, setting_of(*timer, now)));
  const bool is_on_wall =
      base_for(call, timer->clock(), (flags & TIMER_ABSTIME) != 0) == TimeBase::wall;
  timer->set(fresh, is_on_wall && (flags & TFD_TIMER_CANCEL_ON_SET) != 0);
  return 0;
}

Reply sys_timerfd_gettime(Syscall& call, int descriptor, Address setting) {
  const auto timer = TRY(timer_file_of(call, descriptor));
  TRY(call.write(setting, setting_of(*timer, call.outside().time.read_clocks())));
  return 0;
}

}  // namespace

void add_timer_calls(Table& table) {
  table.add(SYS_getitimer, "getitimer", sys_getitimer);
  table.add(SYS_setitimer, "setitimer", sys_setitimer);
  table.add(SYS_alarm, "alarm", sys_alarm);
  table.add(SYS_timer_create, "timer_create", sys_timer_create);
  table.add(SYS_timer_settime, "timer_settime", sys_timer_settime);
  table.add(SYS_timer_gettime, "timer_gettime", sys_timer_gettime);
  table.add(SYS_timer_getoverrun, "timer_getoverrun", sys_timer_getoverrun);
  table.add(SYS_timer_delete, "timer_delete", sys_timer_delete);
  table.add(SYS_timerfd_create, "timerfd_create", sys_timerfd_create);
  table.add(SYS_timerfd_settime, "timerfd_settime", sys_timerfd_settime);
  table.add(SYS_timerfd_gettime, "timerfd_gettime", sys_timerfd_gettime);
}

}  // namespace perdure::kernel
