#include <fenv.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <time.h>
#include <unistd.h>

#include "show.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t turn_changed = PTHREAD_COND_INITIALIZER;
static long turn;
static _Thread_local long own;

static void* take_turns(void* argument) {
  static const int roundings[] = {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO};
  own = (long)argument;
  fesetround(roundings[own]);
  for (int round = 0; round < 2; ++round) {
    pthread_mutex_lock(&mutex);
    while (turn % 3 != own) pthread_cond_wait(&turn_changed, &mutex);
    sched_yield();
    printf("turn %ld, thread %ld, own rounding %d\n", turn++, own, fegetround() == roundings[own]);
    pthread_cond_broadcast(&turn_changed);
    pthread_mutex_unlock(&mutex);
  }
  return (void*)(own * 10);
}

static void* die_holding(void* robust) {
  pthread_mutex_lock(robust);
  return NULL;
}

static void* sleep_for_ever(void* unused) {
  while (1) pause();
  return unused;
}

static long join(pthread_t thread) {
  void* result;
  CHECK(pthread_join(thread, &result) == 0);
  return (long)result;
}

int main(void) {
  pthread_t threads[3];
  for (long index = 2; index >= 0; --index) {
    CHECK(pthread_create(&threads[index], NULL, take_turns, (void*)index) == 0);
  }
  SHOW(join(threads[0]) + join(threads[1]) + join(threads[2]));

  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  pthread_mutex_lock(&mutex);
  SHOW(pthread_cond_timedwait(&turn_changed, &mutex, &now) == ETIMEDOUT);

  pthread_mutexattr_t attributes;
  pthread_mutex_t robust;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&robust, &attributes);
  pthread_create(&threads[0], NULL, die_holding, &robust);
  join(threads[0]);
  SHOW(pthread_mutex_lock(&robust) == EOWNERDEAD);

  pthread_create(&threads[0], NULL, sleep_for_ever, NULL);
  usleep(1000);
  pthread_cancel(threads[0]);
  SHOW(join(threads[0]) == (long)PTHREAD_CANCELED);
  pthread_create(&threads[0], NULL, sleep_for_ever, NULL);
}
