/* look_up PORT NAME: prints NAME's addresses, asking only the DNS server at that loopback port. */
#include <arpa/inet.h>
#include <netdb.h>
#include <resolv.h>

#include "check.h"

int main(int argc, char** argv) {
  CHECK(argc == 3 && res_init() == 0);
  _res.nscount = 1;
  _res.nsaddr_list[0] = (struct sockaddr_in){.sin_family = AF_INET,
                                             .sin_port = htons(strtol(argv[1], NULL, 10)),
                                             .sin_addr = {htonl(INADDR_LOOPBACK)}};
  _res.options |= RES_NORELOAD;

  struct addrinfo* found = NULL;
  const int error =
      getaddrinfo(argv[2], NULL, &(struct addrinfo){.ai_socktype = SOCK_STREAM}, &found);
  if (error != 0) puts(gai_strerror(error));
  for (; found != NULL; found = found->ai_next) {
    char text[NI_MAXHOST];
    CHECK(!getnameinfo(found->ai_addr, found->ai_addrlen, text, sizeof text, 0, 0, NI_NUMERICHOST));
    puts(text);
  }
  return 0;
}
