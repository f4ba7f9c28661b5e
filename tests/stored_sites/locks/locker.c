/* Usage: locker LOCK INPUT OUTPUT. It takes the lock, which is a shared one if it cannot write to
 * that file, and prints the count in INPUT. At a SIGUSR1 it puts the next count into OUTPUT, or
 * prints the count there if the lock is shared. It ends with the errno of the first failure. */
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

static int checked(long result) {
  if (result < 0) exit(errno);
  return (int)result;
}

static char print_count(const char* path) {
  char line[2] = {0, '\n'};
  const int file = checked(open(path, O_RDONLY));
  checked(read(file, line, 1));
  checked(close(file));
  checked(write(1, line, sizeof line));
  return line[0];
}

int main(int count, char** arguments) {
  if (count != 4) return EINVAL;
  sigset_t go;
  sigemptyset(&go);
  sigaddset(&go, SIGUSR1);
  sigprocmask(SIG_BLOCK, &go, NULL);
  const int exclusive = open(arguments[1], O_WRONLY);
  checked(exclusive < 0 ? flock(open(arguments[1], O_RDONLY), LOCK_SH) : flock(exclusive, LOCK_EX));
  const char next = (char)(print_count(arguments[2]) + 1);
  checked(sigwaitinfo(&go, NULL));
  if (exclusive < 0) {
    print_count(arguments[3]);
    return 0;
  }
  const int output = checked(open(arguments[3], O_WRONLY | O_TRUNC));
  checked(write(output, &next, 1));
  checked(close(output));
  return 0;
}
