#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "show.h"

enum { page = 4096 };

static void* share(int file, size_t size, off_t offset) {
  const int flags = MAP_SHARED | (file < 0 ? MAP_ANONYMOUS : 0);
  void* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, flags, file, offset);
  CHECK(memory != MAP_FAILED);
  return memory;
}

struct table {
  sem_t turns[2];
  pthread_mutex_t mutex;
  long total;
};

static void play(struct table* table, int side) {
  for (int round = 0; round < 5; ++round) {
    CHECK(sem_wait(&table->turns[side]) == 0);
    table->total = table->total * 3 + side;
    CHECK(sem_post(&table->turns[!side]) == 0);
  }
}

static void across_fork(void) {
  struct table* table = share(-1, sizeof *table, 0);
  CHECK(sem_init(&table->turns[0], 1, 1) == 0 && sem_init(&table->turns[1], 1, 0) == 0);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  CHECK(pthread_mutex_init(&table->mutex, &attributes) == 0);
  if (fork() == 0) {
    pthread_mutex_lock(&table->mutex);
    play(table, 1);
    _exit(0);
  }
  play(table, 0);
  SHOW(pthread_mutex_lock(&table->mutex) == EOWNERDEAD);
  CHECK(wait(NULL) > 0);
  SHOW(table->total);
  CHECK(pthread_mutex_init(&table->mutex, &attributes) == 0);
  if (fork() == 0) {
    pthread_mutex_lock(&table->mutex);
    CHECK(sem_post(&table->turns[1]) == 0);
    execl("/bin/true", "true", NULL);
  }
  CHECK(sem_wait(&table->turns[1]) == 0);
  SHOW(pthread_mutex_lock(&table->mutex) == EOWNERDEAD);
  CHECK(wait(NULL) > 0);
  SHOW(madvise(table, page, MADV_DONTNEED) + table->total);
}

static void through_a_file(int file) {
  char byte = 0;
  CHECK(write(file, "old", 3) == 3 && ftruncate(file, 3 * page) == 0);
  char* whole = share(file, 2 * page, 0);
  char* second = share(file, page, page);
  SHOW(whole[0]);
  whole[page] = 'm';
  SHOW(second[0]);
  SHOW(pread(file, &byte, 1, page) + byte);
  SHOW(pwrite(file, "w", 1, page + 1) + second[1]);
  SHOW(ftruncate(file, page + 1) + ftruncate(file, 3 * page) + second[0] + second[1]);
  second = mremap(second, page, 2 * page, MREMAP_MAYMOVE);
  second[page] = 'r';
  SHOW(pread(file, &byte, 1, 2 * page) + byte);
  /* The mapping keeps the file. */
  close(file);
  SHOW(munmap(whole, 2 * page) + second[0]);
  second[0] = 0;
  SHOW(getppid() > 0 && second[0] == 0);
  SHOW(munmap(second, 2 * page));
  SHOW(*(char*)share(-1, 2 * page, 0));
}

int main(void) {
  across_fork();
  through_a_file(memfd_create("table", 0));
  char name[64];
  snprintf(name, sizeof name, "/perdure-test-%d", getpid());
  const int file = shm_open(name, O_CREAT | O_RDWR, 0600);
  CHECK(shm_unlink(name) == 0);
  through_a_file(file);
}
