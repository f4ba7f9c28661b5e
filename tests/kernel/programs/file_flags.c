/* Flags, bad arguments and edges of the calls on files, pipes and sockets. */
#include <dirent.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "show.h"

static char bytes[1 << 16];
static void* read_only;

static void arguments(void) {
  const int file = open("file", O_RDWR | O_CREAT, 0644);
  const int bare = open("file", O_PATH);
  const int folder = open(".", O_RDONLY);
  struct statx extended;
  struct stat status;
  CHECK(write(file, "0123456789", 10) == 10);
  SHOW(posix_fadvise(file, 0, 0, 6));
  SHOW(posix_fadvise(file, 0, -1, POSIX_FADV_NORMAL));
  SHOW(sync_file_range(file, -1, 1, SYNC_FILE_RANGE_WRITE));
  SHOW(sync_file_range(file, 0, 1, 8));
  SHOW(sync_file_range(open("/dev/null", O_WRONLY), 0, 1, SYNC_FILE_RANGE_WRITE));
  SHOW(readahead(open("file", O_WRONLY), 0, 1));
  SHOW(statx(AT_FDCWD, "file", 0, STATX__RESERVED, &extended));
  SHOW(lseek(open("/dev/zero", O_RDONLY), 0, 9));
  SHOW(read(folder, bytes, 0));
  SHOW(mknod("odd", S_IFMT, 0));
  SHOW(mkfifo("file/below", 0600));
  SHOW(syscall(SYS_utimensat, file, NULL, NULL, AT_SYMLINK_NOFOLLOW));
  SHOW(mmap(NULL, 1, PROT_READ, MAP_PRIVATE, bare, 0));
  SHOW(fgetxattr(bare, "user.x", bytes, 1));
  SHOW(fcntl(1, F_SETLK, &(struct flock){.l_whence = -1}));
  SHOW(copy_file_range(file, &(off_t){0}, file, &(off_t){2}, 5, 0));
  SHOW(copy_file_range(file, &(off_t){0}, file, &(off_t){5}, 5, 0));
  SHOW(socket(AF_INET, 75, 0));

  SHOW(fallocate(open("file", O_WRONLY | O_APPEND), 0, 4, 1 << 20));
  SHOW(fstat(file, &status) + status.st_size);
  SHOW(pread(file, bytes, 12, 0) + memcmp(bytes, "0123401234\0\0", 12));
  SHOW(fallocate(file, 0, 0, 2) + fstat(file, &status) + status.st_size);
}

/* A call that fails for its buffer takes nothing. */
static void faults(void) {
  const int file = open("file", O_RDONLY);
  const int folder = open(".", O_RDONLY);
  const int copy = open("copy", O_WRONLY | O_CREAT, 0644);
  int ends[2];
  SHOW(read(file, read_only, 4));
  SHOW(lseek(file, 0, SEEK_CUR));
  SHOW(getdents64(folder, read_only, 4096));
  SHOW(getdents64(folder, bytes, sizeof bytes) > 0);
  SHOW(sendfile(copy, open("empty", O_RDONLY | O_CREAT, 0644), read_only, 4));
  CHECK(pipe2(ends, O_NONBLOCK) == 0 && write(ends[1], "ab", 2) == 2);
  SHOW(read(ends[0], read_only, 2));
  SHOW(read(ends[0], bytes, 2));
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
  CHECK(write(ends[1], "ab", 2) == 2);
  SHOW(recv(ends[0], read_only, 2, 0));
  SHOW(recv(ends[0], bytes, 2, 0));
}

static int watch(int file, unsigned events) {
  const int epoll = epoll_create1(0);
  CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, file, &(struct epoll_event){events | EPOLLET, {0}}) == 0);
  return epoll;
}

static int edges(int epoll) { return epoll_wait(epoll, &(struct epoll_event){0}, 1, 0); }

static void edge_triggering(void) {
  int ends[2];
  CHECK(pipe(ends) == 0);
  const int input = watch(ends[0], EPOLLIN);
  const int output = watch(ends[1], EPOLLOUT);
  const int outer = watch(watch(ends[0], EPOLLIN), EPOLLIN);
  SHOW(edges(output));
  CHECK(write(ends[1], "abc", 3) == 3);
  SHOW(epoll_wait(input, read_only, 1, 0));
  SHOW(edges(input) * 100 + edges(output) * 10 + edges(outer));
  CHECK(read(ends[0], bytes, 1) == 1);
  SHOW(edges(input) * 100 + edges(output) * 10 + edges(outer));
  CHECK(read(ends[0], bytes, 2) == 2 && write(ends[1], bytes, sizeof bytes) == sizeof bytes);
  SHOW(edges(input) * 10 + edges(output));
  CHECK(read(ends[0], bytes, sizeof bytes) == sizeof bytes);
  SHOW(edges(input) * 10 + edges(output));

  const int counter = eventfd(2, EFD_SEMAPHORE);
  const int counted = watch(counter, EPOLLIN);
  SHOW(edges(counted));
  SHOW(read(counter, bytes, 8) + edges(counted));

  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
  const int socket_input = watch(ends[0], EPOLLIN);
  CHECK(write(ends[0], "a", 1) == 1 && write(ends[1], "b", 1) == 1);
  SHOW(edges(socket_input));
  SHOW(read(ends[1], bytes, 1) * 10 + edges(socket_input));

  sigset_t wanted;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGUSR1);
  sigprocmask(SIG_BLOCK, &wanted, NULL);
  const int signals = watch(signalfd(-1, &wanted, 0), EPOLLIN);
  raise(SIGUSR1);
  SHOW(edges(signals));
  SHOW(edges(signals));

  struct epoll_event exclusive = {EPOLLIN | EPOLLEXCLUSIVE, {0}};
  SHOW(epoll_ctl(counted, EPOLL_CTL_MOD, counter, &exclusive));
  SHOW(epoll_ctl(counted, EPOLL_CTL_ADD, open("file", O_PATH), &exclusive));
  SHOW(epoll_ctl(counted, EPOLL_CTL_DEL, open("file", O_RDONLY), NULL));
}

static void pipes_and_sockets(void) {
  int ends[2];
  int others[2];
  char link[64];
  CHECK(pipe(ends) == 0 && pipe(others) == 0);
  snprintf(link, sizeof link, "/proc/self/fd/%d", ends[0]);
  SHOW(read(open(link, O_RDONLY | O_NONBLOCK), bytes, 1));
  SHOW(fcntl(ends[0], F_GETFL) & O_NONBLOCK);
  CHECK(write(ends[1], "abc", 3) == 3);
  SHOW(splice(ends[0], NULL, others[1], NULL, 9, 0));
  SHOW(splice(ends[0], NULL, eventfd(0, 0), NULL, 9, 0));
  SHOW(splice(others[0], NULL, others[1], NULL, 9, 0));

  struct stat by_name;
  struct stat opened;
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "/tmp/file-flags-%d", getpid());
  CHECK(mkfifo(address.sun_path, 0640) == 0 && stat(address.sun_path, &by_name) == 0);
  CHECK(fstat(open(address.sun_path, O_RDWR), &opened) == 0 && unlink(address.sun_path) == 0);
  SHOW(opened.st_dev == by_name.st_dev && opened.st_mode == by_name.st_mode);

  CHECK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends) == 0);
  SHOW(write(ends[0], "", 0));
  SHOW(read(ends[1], bytes, 1));
  CHECK(bind(ends[1], (struct sockaddr*)&address, sizeof address) == 0);
  SHOW(sendto(socket(AF_UNIX, SOCK_DGRAM, 0), "a", 1, 0, (struct sockaddr*)&address,
              sizeof address));
  CHECK(unlink(address.sun_path) == 0);
  int value = 1;
  SHOW(setsockopt(ends[0], SOL_SOCKET, SO_KEEPALIVE, &value, 1));
  SHOW(setsockopt(ends[0], SOL_SOCKET, SO_KEEPALIVE, &value, sizeof value));
  SHOW(getsockopt(ends[0], SOL_SOCKET, SO_KEEPALIVE, &value, &(socklen_t){sizeof value}) + value);
}

int main(void) {
  read_only = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  arguments();
  faults();
  edge_triggering();
  pipes_and_sockets();
  return 0;
}
