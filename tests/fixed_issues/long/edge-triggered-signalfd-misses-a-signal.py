#!/usr/bin/python3
"""Edge-triggered epoll reports each queued signal that arrives for a signalfd, as on Linux, also
while an earlier one is unread. No part is killed. CONTROL=1 reads the first signal before the
second is sent."""


from process_case import CONTROL, C_HEAD, both, build, same

program = (
    build(
        C_HEAD
        + r"""
#include <sys/epoll.h>
#include <sys/signalfd.h>
int main(int count, char **words) {
  sigset_t set; sigemptyset(&set); sigaddset(&set, SIGRTMIN); sigprocmask(SIG_BLOCK, &set, 0);
  int signals = signalfd(-1, &set, SFD_NONBLOCK), poller = epoll_create1(0);
  struct epoll_event event = {EPOLLIN | EPOLLET}; struct signalfd_siginfo info;
  epoll_ctl(poller, EPOLL_CTL_ADD, signals, &event);
  kill(getpid(), SIGRTMIN); printf("first: %d\n", epoll_wait(poller, &event, 1, 1000));
  if (atoi(words[1])) read(signals, &info, sizeof info);
  kill(getpid(), SIGRTMIN); printf("second: %d\n", epoll_wait(poller, &event, 1, 1000));
}""",
        "-w",
    )
    + [str(int(CONTROL))]
)
same(*both(program))
