#include <sched.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>
#include <unistd.h>

#include "show.h"

int main(void) {
  SHOW(getpid() == gettid() && getpid() != getppid());
  SHOW(setuid(getuid()));

  char name[16];
  prctl(PR_GET_NAME, name);
  puts(name);
  prctl(PR_SET_NAME, "a name that is far too long");
  prctl(PR_GET_NAME, name);
  puts(name);

  struct utsname system;
  uname(&system);
  printf("%s %s\n", system.sysname, system.machine);
  struct sysinfo info;
  SHOW(sysinfo(&info) == 0 && info.freeram > 0 && info.freeram < info.totalram);
  cpu_set_t cores;
  SHOW(sched_getaffinity(0, sizeof cores, &cores) == 0 && CPU_ISSET(sched_getcpu(), &cores));

  long random[2];
  SHOW(getrandom(random, sizeof random, 0));
  SHOW(random[0] != random[1]);

  struct rlimit limit = {10, 20};
  SHOW(setrlimit(RLIMIT_NOFILE, &limit));
  SHOW(dup2(1, 10));
  SHOW(getrlimit(RLIMIT_NOFILE, &limit) + limit.rlim_max);
  SHOW(setrlimit(RLIMIT_NOFILE, &(struct rlimit){30, 20}));
  SHOW(sched_setparam(0, &(struct sched_param){1}));
  SHOW(sched_getparam(1 << 30, &(struct sched_param){}));
}
