/* mappers: eight threads map and unmap large blocks for ever, while another prints lines. */
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

#include "check.h"

enum { mapper_count = 8, block_bytes = 40 << 20 };

static void* map_for_ever(void* unused) {
  for (;;) {
    char* block =
        mmap(NULL, block_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(block != MAP_FAILED);
    block[0] = 1;
    CHECK(munmap(block, block_bytes) == 0);
  }
  return unused;
}

int main(void) {
  for (int i = 0; i < mapper_count; ++i) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, map_for_ever, NULL) == 0);
  }
  for (;;) {
    usleep(200000);
    CHECK(write(1, "on\n", 3) == 3);
  }
}
