#include "site/lifecycle/precedence.h"

#include "base/trial.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/file.h"

namespace perdure::site {
namespace {

constexpr int loop_nice = -15;
constexpr int server_nice = -10;
/// Where Linux shares the CPUs among sessions, each server otherwise weighs as much as the node
/// with all its programs.
constexpr std::string_view session_nice = "-10";

bool has_chosen_priority() {
  return ::getpriority(PRIO_PROCESS, 0) != 0 ||
         (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) != SCHED_OTHER;
}

Result<> favour_session(std::string_view process) {
  if (!TRIAL('w')) return {};
  const Result<Fd> session = open_file(fmt::format("/proc/{}/autogroup", process), O_WRONLY);
  return session ? write_all(session->get(), session_nice) : Result<>();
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
  // A node in the foreground shares its session with a shell.
  if (::getsid(0) != ::getpid()) return {};
  return favour_session("self");
}

void give_head_start(pid_t child) {
  if (!has_chosen_priority()) std::ignore = favour_session(std::to_string(child));
}

void outrank_programs() {
  if (::getpriority(PRIO_PROCESS, 0) == 0) ::setpriority(PRIO_PROCESS, 0, server_nice);
}

}  // namespace perdure::site
