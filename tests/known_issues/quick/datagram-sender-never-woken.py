#!/usr/bin/python3
"""A sender that is connected to an AF_UNIX datagram server, and waits for room with
edge-triggered epoll, must be woken once the server has read. Every Go program waits in that way,
as in net.Dial("unixgram", ...). No part is killed. CONTROL=1 uses level-triggered epoll."""

from replay_common import CONTROL, C_HEAD, both, build, give_up, same

program = (
    build(
        C_HEAD
        + r"""
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>
static int sender, waits;
static void *send_all(void *unused) {
  struct epoll_event event;
  for (int sent = 0; sent < 5000;)
    if (write(sender, "a line", 6) == 6) sent++; else epoll_wait(waits, &event, 1, -1);
  return 0;
}
int main(int words, char **unused) {
  struct sockaddr_un address = {AF_UNIX};
  socklen_t size = sizeof address;
  int server = socket(AF_UNIX, SOCK_DGRAM, 0), count = 0;
  char line[100];
  pthread_t thread;
  sender = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  waits = epoll_create1(0);
  if (bind(server, (void *)&address, sizeof(sa_family_t)) || getsockname(server, (void *)&address, &size) ||
      connect(sender, (void *)&address, size) ||
      epoll_ctl(waits, EPOLL_CTL_ADD, sender, &(struct epoll_event){EPOLLOUT | (words > 1 ? 0 : EPOLLET)}))
    return 2;
  pthread_create(&thread, 0, send_all, 0);
  sleep(2);
  while (count < 5000 && poll(&(struct pollfd){server, POLLIN}, 1, 15000) == 1) count += read(server, line, sizeof line) == 6;
  printf("%d of 5000 messages came\n", count);
}"""
    )
    + ["level"] * CONTROL
)
expected, actual = both(program)
if not expected.startswith("5000 of"):
    give_up("on Linux: " + expected)
same(expected, actual)
