#include <poll.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "show.h"

static int is_readable(int descriptor, int timeout_ms) {
  return poll(&(struct pollfd){descriptor, POLLIN, 0}, 1, timeout_ms);
}

static int status_of(pid_t child, int options) {
  int status = 0;
  CHECK(waitpid(child, &status, options) == child);
  return status;
}

int main(void) {
  int requests[2];
  int replies[2];
  char byte = 0;
  CHECK(pipe(requests) == 0 && pipe(replies) == 0);
  const pid_t child = fork();
  if (child == 0) {
    setpgid(0, 0);
    signal(SIGTSTP, SIG_DFL);
    raise(SIGTSTP);
    while (read(requests[0], &byte, 1) == 1 && write(replies[1], &byte, 1) == 1) continue;
    _exit(1);
  }
  const int process = syscall(SYS_pidfd_open, child, 0);
  SHOW(status_of(child, WUNTRACED));
  SHOW(waitpid(child, NULL, WUNTRACED | WNOHANG));
  SHOW(kill(child, SIGCONT));
  SHOW(status_of(child, WCONTINUED));
  SHOW(write(requests[1], "a", 1) + read(replies[0], &byte, 1));

  /* A read that is stopped carries on where it was. */
  SHOW(syscall(SYS_pidfd_send_signal, process, SIGSTOP, NULL, 0));
  SHOW(status_of(child, WUNTRACED));
  SHOW(write(requests[1], "b", 1) + is_readable(replies[0], 5));
  SHOW(kill(child, SIGCONT) + read(replies[0], &byte, 1));

  SHOW(kill(child, SIGSTOP) + status_of(child, WUNTRACED));
  SHOW(is_readable(process, 0));
  SHOW(kill(child, SIGKILL) + is_readable(process, -1));
  siginfo_t info;
  SHOW(waitid(P_PIDFD, process, &info, WEXITED));
  SHOW(info.si_code == CLD_KILLED && info.si_status == SIGKILL);
  SHOW(syscall(SYS_pidfd_send_signal, process, SIGTERM, NULL, 0));
}
