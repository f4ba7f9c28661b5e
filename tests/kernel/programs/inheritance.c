/* Mutexes with priority inheritance. */

#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "show.h"

static pthread_mutex_t mutex;
static int count;

static void* add(void* unused) {
  for (int i = 0; i < 5; ++i) {
    CHECK(pthread_mutex_lock(&mutex) == 0);
    const int seen = count;
    sched_yield();
    count = seen + 1;
    CHECK(pthread_mutex_unlock(&mutex) == 0);
  }
  return unused;
}

static void* try_in_vain(void* unused) {
  const struct timespec past = {1, 0};
  SHOW(pthread_mutex_trylock(&mutex) == EBUSY);
  SHOW(pthread_mutex_timedlock(&mutex, &past) == ETIMEDOUT);
  SHOW(pthread_mutex_clocklock(&mutex, CLOCK_MONOTONIC, &past) == ETIMEDOUT);
  return unused;
}

static int word(void) { return __atomic_load_n(&mutex.__data.__lock, __ATOMIC_SEQ_CST); }

static void* die_with_a_waiter(void* unused) {
  pthread_mutex_lock(&mutex);
  while ((word() & FUTEX_WAITERS) == 0) sched_yield();
  return unused;
}

int main(void) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  CHECK(pthread_mutex_init(&mutex, &kind) == 0);

  pthread_t threads[3];
  for (int i = 0; i < 3; ++i) pthread_create(&threads[i], NULL, add, NULL);
  for (int i = 0; i < 3; ++i) pthread_join(threads[i], NULL);
  SHOW(count);

  pthread_mutex_lock(&mutex);
  pthread_create(threads, NULL, try_in_vain, NULL);
  pthread_join(threads[0], NULL);
  pthread_mutex_unlock(&mutex);

  pthread_create(threads, NULL, die_with_a_waiter, NULL);
  while (word() == 0) sched_yield();
  SHOW(pthread_mutex_lock(&mutex) == EOWNERDEAD);

  int bare = 0;
  SHOW(syscall(SYS_futex, &bare, FUTEX_UNLOCK_PI, 0, NULL));
  SHOW(syscall(SYS_futex, &bare, FUTEX_TRYLOCK_PI, 0, NULL));
  SHOW(syscall(SYS_futex, &bare, FUTEX_LOCK_PI, 0, NULL));
  SHOW(bare == gettid());
}
