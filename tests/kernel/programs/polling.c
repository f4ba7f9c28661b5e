#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <unistd.h>

#include "show.h"

static char bytes[100000];

static int events_of(int descriptor) {
  struct pollfd entry = {descriptor, POLLIN | POLLOUT | POLLRDHUP, 0};
  CHECK(poll(&entry, 1, 1) >= 0);
  return entry.revents;
}

static void pipes(void) {
  int ends[2];
  SHOW(pipe2(ends, O_NONBLOCK));
  SHOW(events_of(ends[0]));
  SHOW(read(ends[0], bytes, 1));
  SHOW(write(ends[1], bytes, 100) + write(ends[1], bytes, sizeof bytes) > 60000);
  SHOW(events_of(ends[1]));

  fd_set reading, writing;
  FD_ZERO(&reading);
  FD_ZERO(&writing);
  FD_SET(ends[0], &reading);
  FD_SET(ends[1], &writing);
  SHOW(select(ends[1] + 1, &reading, &writing, NULL, NULL));
  SHOW(FD_ISSET(ends[0], &reading) * 10 + FD_ISSET(ends[1], &writing));
  struct timeval timeout = {0, 1000};
  SHOW(select(0, NULL, NULL, NULL, &timeout));
  SHOW(timeout.tv_usec);

  close(ends[1]);
  SHOW(events_of(ends[0]));
  SHOW(read(ends[0], bytes, sizeof bytes) > 60000);
  SHOW(read(ends[0], bytes, 1));
  close(ends[0]);
  SHOW(events_of(ends[0]));
}

static void epolls(void) {
  const int epoll = epoll_create1(0);
  const int counter = eventfd(0, EFD_NONBLOCK | EFD_SEMAPHORE);
  struct epoll_event event = {EPOLLIN | EPOLLET, {.u64 = 42}}, seen = {};
  eventfd_t value;
  SHOW(epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &event));
  SHOW(epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &event));
  SHOW(epoll_wait(epoll, &seen, 1, 1));
  SHOW(eventfd_write(counter, 2));
  SHOW(events_of(epoll));
  SHOW(epoll_wait(epoll, &seen, 1, -1));
  SHOW(seen.data.u64);
  SHOW(epoll_wait(epoll, &seen, 1, 0));
  SHOW(eventfd_write(counter, 1));
  SHOW(epoll_wait(epoll, &seen, 1, 0));
  SHOW(eventfd_read(counter, &value) + value);

  event.events = EPOLLIN | EPOLLONESHOT;
  SHOW(epoll_ctl(epoll, EPOLL_CTL_MOD, counter, &event));
  SHOW(epoll_wait(epoll, &seen, 1, 0));
  SHOW(epoll_wait(epoll, &seen, 1, 0));
  SHOW(epoll_ctl(epoll, EPOLL_CTL_MOD, counter, &event));
  close(counter);
  SHOW(epoll_wait(epoll, &seen, 1, 0));
  SHOW(epoll_ctl(epoll, EPOLL_CTL_ADD, open("/bin/sh", O_RDONLY), &event));
}

static void socket_pairs(void) {
  int ends[2];
  SHOW(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
  SHOW(recv(ends[1], bytes, 9, MSG_DONTWAIT));
  SHOW(send(ends[0], "ping", 4, 0));
  SHOW(recv(ends[1], bytes, 9, MSG_PEEK));
  SHOW(shutdown(ends[0], SHUT_WR));
  SHOW(events_of(ends[1]));
  SHOW(read(ends[1], bytes, 9));
  SHOW(read(ends[1], bytes, 9));
  SHOW(write(ends[1], "pong!", 5));
  SHOW(read(ends[0], bytes, 9));
  SHOW(send(ends[0], "late", 4, MSG_NOSIGNAL));
}

int main(void) {
  pipes();
  epolls();
  socket_pairs();
}
