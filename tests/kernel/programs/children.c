#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "show.h"

static int status_of(pid_t child) {
  int status;
  CHECK(waitpid(child, &status, 0) == child);
  return status;
}

static void forks(void) {
  static char bytes[200000];
  char* hidden = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  *hidden = 5;
  mprotect(hidden, 4096, PROT_NONE);
  int ends[2];
  CHECK(pipe(ends) == 0);
  pid_t child = fork();
  if (child == 0) {
    memset(bytes, 1, sizeof bytes);
    CHECK(write(ends[1], bytes, sizeof bytes) == sizeof bytes);
    mprotect(hidden, 4096, PROT_READ);
    _exit(*hidden);
  }
  close(ends[1]);
  SHOW(bytes[0]);
  long total = 0;
  for (long got; (got = read(ends[0], bytes, sizeof bytes)) > 0;) total += got;
  SHOW(total);
  SHOW(WEXITSTATUS(status_of(child)));

  child = fork();
  while (child == 0) pause();
  SHOW(waitpid(child, NULL, WNOHANG));
  SHOW(kill(child, SIGTERM));
  SHOW(WTERMSIG(status_of(child)));
  SHOW(wait(NULL));
}

static void spawns(char* self) {
  pid_t child;
  SHOW(posix_spawn(&child, "/no/such", NULL, NULL, (char*[]){self, NULL}, NULL) == ENOENT);
  CHECK(posix_spawn(&child, self, NULL, NULL, (char*[]){self, "exit", NULL}, NULL) == 0);
  siginfo_t info;
  SHOW(waitid(P_PID, child, &info, WEXITED));
  SHOW(info.si_status);
}

static void ignore(int signal) { (void)signal; }

static void execs(char* self) {
  SHOW(execl("/etc/passwd", "passwd", NULL));
  CHECK(dup2(1, 20) == 20 && dup3(1, 21, O_CLOEXEC) == 21);
  signal(SIGUSR1, SIG_IGN);
  signal(SIGUSR2, ignore);
  execle(self, self, "replaced", NULL, (char*[]){"WORD=kept", NULL});
}

int main(int count, char** words) {
  CHECK(count > 1);
  if (strcmp(words[1], "exit") == 0) return 9;
  if (strcmp(words[1], "replaced") == 0) {
    puts(getenv("WORD"));
    SHOW(fcntl(20, F_GETFD));
    SHOW(fcntl(21, F_GETFD));
    SHOW(signal(SIGUSR1, SIG_DFL) == SIG_IGN && signal(SIGUSR2, SIG_DFL) == SIG_DFL);
    return 0;
  }
  forks();
  spawns(words[0]);
  execs(words[0]);
}
