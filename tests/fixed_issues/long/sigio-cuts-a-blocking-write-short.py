#!/usr/bin/python3
"""A Unix socket with O_ASYNC sends SIGIO for room only after a write has failed with EAGAIN, as on
Linux. So a blocking write of 1 MB to it sends every byte, though the program has a handler for
SIGIO to hear of input. No part is killed. CONTROL=1 leaves O_ASYNC off."""


from process_case import CONTROL, C_HEAD, both, build, give_up, same

program = (
    build(
        C_HEAD
        + r"""
#include <sys/socket.h>
static char plan[1000000];
static void on_input(int signal) {}
int main(int count, char **words) {
  int ends[2]; socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  if (!fork()) {
    long got = 0, size;
    close(ends[0]);
    while ((size = read(ends[1], plan, sizeof plan)) > 0) got += size;
    printf("the child got %ld\n", got);
    return 0;
  }
  signal(SIGIO, on_input);
  if (fcntl(ends[0], F_SETOWN, getpid()) || fcntl(ends[0], F_SETFL, atoi(words[1]) ? O_ASYNC : 0)) return 2;
  printf("wrote %ld\n", write(ends[0], plan, sizeof plan)); fflush(stdout);
  shutdown(ends[0], SHUT_WR);
  while (wait(0) < 0 && errno == EINTR) {}
}"""
    )
    + ["0" if CONTROL else "1"]
)
expected, actual = both(program)
if expected != "wrote 1000000\nthe child got 1000000":
    give_up("on Linux: " + expected)
same(expected, actual)
