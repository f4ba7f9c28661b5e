/* Makes $NEXT_PORT the port that a socket gets when it asks for any. */
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int bind(int socket, const struct sockaddr* address, socklen_t size) {
  if (address->sa_family != AF_INET) return syscall(SYS_bind, socket, address, size);
  struct sockaddr_in chosen = *(const struct sockaddr_in*)address;
  if (chosen.sin_port == 0) chosen.sin_port = htons(atoi(getenv("NEXT_PORT")));
  return syscall(SYS_bind, socket, &chosen, sizeof chosen);
}
