// Workers die with two robust mutexes, while their parent polls the newer one.

#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

struct Shared {
  pthread_mutex_t older, newer;
  volatile int are_held;
};

static int inherits(pthread_mutex_t* mutex) {
  return pthread_mutex_trylock(mutex) == EOWNERDEAD && pthread_mutex_consistent(mutex) == 0 &&
         pthread_mutex_unlock(mutex) == 0;
}

int main(void) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  int stuck = 0;
  for (int round = 0; round < 50; ++round) {
    struct Shared* shared =
        mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_mutex_init(&shared->older, &kind);
    pthread_mutex_init(&shared->newer, &kind);
    if (fork() == 0) {
      pthread_mutex_lock(&shared->older);
      pthread_mutex_lock(&shared->newer);
      shared->are_held = 1;
      _exit(0);
    }
    while (!shared->are_held || !inherits(&shared->newer)) continue;
    wait(NULL);
    stuck += !inherits(&shared->older);
  }
  printf("%d stuck\n", stuck);
}
