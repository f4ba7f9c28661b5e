#!/usr/bin/python3
"""`execve` deletes a process's POSIX timers together with their pending signals, as on Linux. A
program blocks its timer's signal, and runs another program after the timer has fired. That one
unblocks all signals, and must live. No part is killed. CONTROL=1 runs the other program before the
timer fires."""


from process_case import CONTROL, C_HEAD, both, build, same

program = (
    build(
        C_HEAD
        + r"""
int main(int count, char **words) {
  sigset_t set; sigemptyset(&set);
  if (count == 1) return sigprocmask(SIG_SETMASK, &set, 0), 0;
  if (!fork()) {
    sigaddset(&set, SIGALRM); sigprocmask(SIG_BLOCK, &set, 0);
    timer_t timer; timer_create(CLOCK_MONOTONIC, 0, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {atoi(words[1]), 1000000}}, 0);
    usleep(50000); execl("/proc/self/exe", "next", NULL);
  }
  int status; wait(&status); printf("the new program's status is %d\n", status);
}""",
        "-w",
    )
    + ["100" if CONTROL else "0"]
)
same(*both(program))
