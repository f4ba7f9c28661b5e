#include <fcntl.h>
#include <poll.h>
#include <stddef.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include "show.h"

static char buffer[1 << 20];

static int events_of(int socket) {
  struct pollfd entry = {socket, POLLIN | POLLOUT, 0};
  poll(&entry, 1, 0);
  return entry.revents;
}

static void keeps_boundaries(int type) {
  int ends[2];
  SHOW(socketpair(AF_UNIX, type, 0, ends));
  SHOW(write(ends[0], "first", 5) + send(ends[0], "", 0, 0) + send(ends[0], "second", 6, 0));
  SHOW(recv(ends[1], buffer, 2, MSG_PEEK | MSG_TRUNC));
  SHOW(read(ends[1], buffer, 2));
  SHOW(recv(ends[1], buffer, 9, 0));
  SHOW(recv(ends[1], buffer, 9, 0));
  SHOW(recv(ends[1], buffer, 9, MSG_DONTWAIT));
  SHOW(send(ends[0], buffer, sizeof buffer, 0));
  SHOW(setsockopt(ends[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 2000}, 16));
  SHOW(read(ends[1], buffer, 9));
  close(ends[1]);
  SHOW(send(ends[0], "x", 1, MSG_NOSIGNAL));
  close(ends[0]);
}

static long pass(int socket, int* descriptor, int sending) {
  union {
    struct cmsghdr header;
    char bytes[CMSG_SPACE(sizeof(int))];
  } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
  struct msghdr message = {NULL, 0, &(struct iovec){buffer, 3}, 1, &control, sizeof control, 0};
  memcpy(CMSG_DATA(&control.header), descriptor, sizeof(int));
  const long size = sending ? sendmsg(socket, &message, 0) : recvmsg(socket, &message, 0);
  memcpy(descriptor, CMSG_DATA(&control.header), sizeof(int));
  return size;
}

static void passes_descriptors(void) {
  int ends[2];
  int pipe_ends[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && pipe(pipe_ends) == 0);
  SHOW(fcntl(pipe_ends[0], F_GETPIPE_SZ));
  SHOW(fcntl(pipe_ends[1], F_SETPIPE_SZ, 5000));
  SHOW(write(pipe_ends[1], buffer, 8192));
  SHOW(fcntl(pipe_ends[1], F_SETPIPE_SZ, 4096));
  SHOW(pass(ends[0], &pipe_ends[0], 1));
  /* A socket in its own queue. */
  SHOW(pass(ends[0], &ends[1], 1));
  close(pipe_ends[0]);
  int received = -1;
  SHOW(pass(ends[1], &received, 0));
  SHOW(read(received, buffer, sizeof buffer));
  SHOW(pass(ends[1], &received, 0));
  SHOW(write(received, "unread", 6));
  close(ends[0]);
  SHOW(events_of(received));
  SHOW(read(received, buffer, 1));
  SHOW(read(received, buffer, 1));
}

static void serves(const struct sockaddr_un* name) {
  const struct sockaddr* address = (const struct sockaddr*)name;
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  const int client = socket(AF_UNIX, SOCK_STREAM, 0);
  SHOW(connect(client, address, sizeof *name));
  SHOW(bind(listener, address, sizeof *name));
  SHOW(bind(client, address, sizeof *name));
  SHOW(connect(client, address, sizeof *name));
  SHOW(listen(listener, 1));
  SHOW(events_of(listener));
  const pid_t child = fork();
  if (child == 0) {
    CHECK(connect(client, address, sizeof *name) == 0);
    CHECK(send(client, buffer, sizeof buffer, 0) == sizeof buffer);
    _exit(shutdown(client, SHUT_WR));
  }
  struct sockaddr_un peer;
  socklen_t size = sizeof peer;
  const int accepted = accept(listener, (struct sockaddr*)&peer, &size);
  SHOW(size);
  struct ucred credentials;
  size = sizeof credentials;
  CHECK(getsockopt(accepted, SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0);
  SHOW(credentials.pid == child);
  SHOW(recv(accepted, buffer, sizeof buffer, MSG_WAITALL));
  SHOW(recv(accepted, buffer, 1, 0));
  CHECK(wait(NULL) == child);
  size = sizeof peer;
  CHECK(getpeername(client, (struct sockaddr*)&peer, &size) == 0);
  SHOW(strcmp(peer.sun_path + 1, name->sun_path + 1));
  close(listener);
  SHOW(connect(socket(AF_UNIX, SOCK_STREAM, 0), address, sizeof *name));
}

int main(void) {
  keeps_boundaries(SOCK_DGRAM);
  keeps_boundaries(SOCK_SEQPACKET);
  passes_descriptors();

  struct sockaddr_un name = {AF_UNIX, ""};
  snprintf(name.sun_path, sizeof name.sun_path, "/tmp/perdure-test-socket-%d", getpid());
  serves(&name);
  struct stat status;
  SHOW(stat(name.sun_path, &status) == 0 && S_ISSOCK(status.st_mode));
  SHOW(open(name.sun_path, O_RDONLY));
  SHOW(unlink(name.sun_path));
  name.sun_path[0] = '\0';
  serves(&name);
}
