#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "show.h"

static int descend(int mebibytes) {
  volatile char frame[1 << 20];
  frame[0] = 1;
  return mebibytes == 1 ? frame[0] : descend(mebibytes - 1) + frame[0];
}

/* How a child ends that uses so much stack under such a limit, with or without an exec between. */
static int status_of(const char* program, int limit_mebibytes, const char* used_mebibytes) {
  if (fork() == 0) {
    struct rlimit limit;
    getrlimit(RLIMIT_STACK, &limit);
    limit.rlim_cur = (rlim_t)limit_mebibytes << 20;
    CHECK(setrlimit(RLIMIT_STACK, &limit) == 0);
    if (program != NULL) execl(program, program, used_mebibytes, NULL);
    _exit(descend(atoi(used_mebibytes)));
  }
  int status = 0;
  wait(&status);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

int main(int count, char** words) {
  if (count == 2) return descend(atoi(words[1]));
  SHOW(status_of(NULL, 64, "40"));
  SHOW(status_of(NULL, 16, "40"));
  SHOW(status_of(words[0], 64, "40"));
  SHOW(status_of(words[0], 2, "1"));
  SHOW(status_of(words[0], 2, "4"));
}
