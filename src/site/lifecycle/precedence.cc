#include "site/lifecycle/precedence.h"

#include <sched.h>
#include <sys/resource.h>

#include "io/loop_lock.h"
#include "site/config/node_size.h"

namespace perdure::site {
namespace {

constexpr int loop_nice = -15;
constexpr int server_nice = -10;

bool has_chosen_priority() {
  return ::getpriority(PRIO_PROCESS, 0) != 0 ||
         (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) != SCHED_OTHER;
}

}  // namespace

Result<> take_precedence() {
  if (has_chosen_priority()) return fail(EALREADY, "that was chosen for it");
  const sched_param no_priority{};
  if (::sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &no_priority) != 0 ||
      ::setpriority(PRIO_PROCESS, 0, loop_nice) != 0) {
    return fail_errno("cannot set nice {}, which takes root or a limit of 35 from `ulimit -e`",
                      loop_nice);
  }
  return {};
}

void allow_real_time(const io::Loop& loop, const Site& site, std::string_view host) {
  const auto lock = io::LoopLock::of(loop);
  const bool has_precedence = ::getpriority(PRIO_PROCESS, 0) == loop_nice &&
                              ::sched_getscheduler(0) == (SCHED_OTHER | SCHED_RESET_ON_FORK);
  if (lock && has_precedence && has_cores_for_real_time(site, host, size_of_host()))
    lock->allow_real_time([] { return !has_cpu_quota(); });
}

void outrank_programs() {
  if (::getpriority(PRIO_PROCESS, 0) == 0) ::setpriority(PRIO_PROCESS, 0, server_nice);
}

Hold outrank_programs_meanwhile() {
  const int before = ::getpriority(PRIO_PROCESS, 0);
  outrank_programs();
  return Hold([before] { ::setpriority(PRIO_PROCESS, 0, before); });
}

}  // namespace perdure::site
