/* Usage: client PASSWORD QUERY... It logs in to PostgreSQL on localhost and sends each query. For
 * an empty one it prints a line, and waits for a SIGUSR1. It ends with 1 at the first error. */
#include <arpa/inet.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int line;

static void put(int file, const void* bytes, size_t size) {
  if (write(file, bytes, size) != (ssize_t)size) exit(1);
}

static void say(const char* type, const char* body, size_t size) {
  const uint32_t length = htonl(size + sizeof length);
  put(line, type, strlen(type));
  put(line, &length, sizeof length);
  put(line, body, size);
}

static void await(char wanted) {
  for (char type = 0; type != wanted;) {
    uint32_t length = 0;
    char body[1000];
    if (recv(line, &type, 1, 0) != 1 || recv(line, &length, 4, MSG_WAITALL) != 4) exit(1);
    const size_t size = ntohl(length) - sizeof length;
    if (size > sizeof body || recv(line, body, size, MSG_WAITALL) != (ssize_t)size) exit(1);
    if (type != 'E') continue;
    put(2, body, size);
    exit(1);
  }
}

int main(int count, char** arguments) {
  sigset_t go;
  sigemptyset(&go);
  sigaddset(&go, SIGUSR1);
  sigprocmask(SIG_BLOCK, &go, NULL);
  const struct sockaddr_in address = {AF_INET, htons(5432), {htonl(INADDR_LOOPBACK)}};
  line = socket(AF_INET, SOCK_STREAM, 0);
  if (count < 2 || connect(line, (const struct sockaddr*)&address, sizeof address) != 0) return 1;
  const char startup[] = "\0\3\0\0user\0clerk\0database\0postgres\0";
  say("", startup, sizeof startup);
  await('R');
  for (int index = 1; index < count; ++index) {
    if (*arguments[index] == '\0') {
      put(1, "waiting\n", 8);
      sigwaitinfo(&go, NULL);
    } else {
      say(index == 1 ? "p" : "Q", arguments[index], strlen(arguments[index]) + 1);
      await('Z');
    }
  }
  return 0;
}
