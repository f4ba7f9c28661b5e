#!/usr/bin/python3
"""On a TCP connection within a program, a peer's first write succeeds after the other end has
called `shutdown(SHUT_RD)` or `close`, as on Linux. A child sends a request and a last line, and
reads the answer. Its parent answers after the request, and closes or shuts down. The child must get
the answer, and not die of SIGPIPE. No part is killed. CONTROL=1 lets the child send the last line
at once."""


from process_case import CONTROL, C_HEAD, both, build, same

program = (
    build(
        C_HEAD
        + r"""
#include <netinet/in.h>
#include <sys/socket.h>
int main(int count, char **words) {
  for (int closes = 0; closes < 2; closes++) {
    struct sockaddr_in at = {AF_INET, 0, htonl(INADDR_LOOPBACK)}; socklen_t size = sizeof at; char text[64]; int status;
    int door = socket(AF_INET, SOCK_STREAM, 0); bind(door, (void *)&at, size); listen(door, 1); getsockname(door, (void *)&at, &size);
    if (!fork()) {
      int link = socket(AF_INET, SOCK_STREAM, 0); connect(link, (void *)&at, size);
      write(link, "GET\n", 4); if (!atoi(words[1])) usleep(300000); write(link, "BYE\n", 4);
      _exit(read(link, text, sizeof text) != 3);
    }
    int link = accept(door, 0, 0); usleep(100000); read(link, text, sizeof text); write(link, "OK\n", 3);
    closes ? close(link) : shutdown(link, SHUT_RD);
    wait(&status); printf("after %s the client's status is %d\n", closes ? "close" : "SHUT_RD", status);
  }
}""",
        "-w",
    )
    + [str(int(CONTROL))]
)
same(*both(program))
