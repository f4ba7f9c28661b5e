// Kills a process just as its node reads the words "fatal-path" from its memory. It does so once
// for each time that the file $KILL_AT_READ is made.

#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

ssize_t process_vm_readv(pid_t pid, const struct iovec* local, unsigned long local_count,
                         const struct iovec* remote, unsigned long remote_count,
                         unsigned long flags) {
  static const char words[] = "fatal-path";
  const ssize_t size =
      syscall(SYS_process_vm_readv, pid, local, local_count, remote, remote_count, flags);
  const char* order = getenv("KILL_AT_READ");
  if (size <= 0 || local_count != 1 || order == NULL ||
      memmem(local->iov_base, size, words, sizeof words) == NULL || unlink(order) != 0) {
    return size;
  }
  kill(pid, SIGKILL);
  errno = ESRCH;
  return -1;
}
