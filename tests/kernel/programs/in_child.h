/* Runs a step that may be fatal, or that cannot be undone. */
#pragma once

#include <sys/wait.h>
#include <unistd.h>

#include "show.h"

/* Gives 0, or the signal that ended it. */
static inline int in_child(void (*step)(void)) {
  const pid_t child = fork();
  if (child == 0) {
    step();
    _exit(0);
  }
  int status;
  CHECK(waitpid(child, &status, 0) == child && !(WIFEXITED(status) && WEXITSTATUS(status)));
  return WIFSIGNALED(status) ? WTERMSIG(status) : 0;
}
