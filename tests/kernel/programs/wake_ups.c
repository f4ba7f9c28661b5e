/* Wake-ups that must reach a waiter who can use them. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include "show.h"

static struct {
  sem_t work;
  pthread_mutex_t mutex;
}* shared;

static void take_work(void) { CHECK(sem_wait(&shared->work) == 0); }

static void take_mutex(void) {
  if (pthread_mutex_lock(&shared->mutex) == EOWNERDEAD) pthread_mutex_consistent(&shared->mutex);
  pthread_mutex_unlock(&shared->mutex);
}

/* On Linux the outcome is the same if the child has not yet begun to wait. */
static pid_t start_waiter(void (*step)(void)) {
  const pid_t child = fork();
  if (child == 0) {
    step();
    _exit(0);
  }
  usleep(20000);
  return child;
}

static int status_of(pid_t child) {
  int status = 0;
  CHECK(waitpid(child, &status, WUNTRACED) == child);
  return status;
}

static void pass_a_stopped_waiter(void) {
  CHECK(sem_init(&shared->work, 1, 0) == 0);
  const pid_t first = start_waiter(take_work);
  const pid_t second = start_waiter(take_work);
  kill(first, SIGSTOP);
  SHOW(status_of(first));
  sem_post(&shared->work);
  SHOW(status_of(second));
  kill(first, SIGKILL);
  SHOW(status_of(first));
}

static void pass_a_killed_waiter(void) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  CHECK(pthread_mutex_init(&shared->mutex, &kind) == 0 && pthread_mutex_lock(&shared->mutex) == 0);
  const pid_t first = start_waiter(take_mutex);
  const pid_t second = start_waiter(take_mutex);
  pthread_mutex_unlock(&shared->mutex);
  kill(first, SIGKILL);
  SHOW(status_of(second));
  status_of(first);
}

static void wake_a_sender(int reader_closes) {
  struct sockaddr_un name = {.sun_family = AF_UNIX};
  snprintf(name.sun_path + 1, sizeof name.sun_path - 1, "wake-ups-%d", getpid());
  const int reader = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  const int sender = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  CHECK(bind(reader, (struct sockaddr*)&name, sizeof name) == 0);
  CHECK(connect(sender, (struct sockaddr*)&name, sizeof name) == 0);
  const int poller = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLOUT | EPOLLET};
  CHECK(epoll_ctl(poller, EPOLL_CTL_ADD, sender, &event) == 0);
  SHOW(epoll_wait(poller, &event, 1, 0));
  char bytes[16384] = {0};
  while (write(sender, bytes, sizeof bytes) > 0) continue;

  if (reader_closes) close(reader);
  while (read(reader, bytes, sizeof bytes) > 0) continue;

  SHOW(epoll_wait(poller, &event, 1, 0));
  close(reader);
}

int main(void) {
  shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  wake_a_sender(0);
  wake_a_sender(1);
  pass_a_stopped_waiter();
  pass_a_killed_waiter();
}
