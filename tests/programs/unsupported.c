/* Makes a system call that Perdure does not offer, and prints what it got. */
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(void) {
  const long result = syscall(SYS_io_uring_setup, 1, NULL);
  printf("%ld %s\n", result, strerror(errno));
  return 0;
}
