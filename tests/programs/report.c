/* report ROUNDS: knows nothing of Perdure. Each round computes over a heap, and leaves its mark in
 * a log, a file of its own, a deleted scratch file and the output. */
#include <fcntl.h>
#include <stdint.h>
#include <sys/stat.h>
#include <unistd.h>

#include "check.h"

enum { words = 1 << 18 };

static uint64_t stir(uint64_t* heap, uint64_t state) {
  for (int i = 0; i < 4000000; ++i) {
    state = state * 6364136223846793005u + heap[state >> 46] + 1;
    heap[(state >> 20) % words] ^= state;
  }
  return state;
}

static void publish(int round, uint64_t state) {
  char name[32];
  snprintf(name, sizeof name, "rounds/%d.txt", round);
  FILE* draft = fopen("draft", "wx");
  CHECK(draft && fprintf(draft, "%lu\n", state) > 0 && fclose(draft) == 0);
  CHECK(rename("draft", name) == 0);
}

int main(int argc, char** argv) {
  CHECK(argc == 2);
  uint64_t* heap = calloc(words, sizeof *heap);
  uint64_t state = 0;
  FILE* seed = fopen("seed.txt", "r");
  CHECK(heap && seed && fscanf(seed, "%lu", &state) == 1);
  FILE* scratch = tmpfile();
  const int log = open("log.txt", O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0644);
  CHECK(scratch && log >= 0 && mkdir("rounds", 0755) == 0);

  for (int round = 0; round < atoi(argv[1]); ++round) {
    state = stir(heap, state);
    CHECK(dprintf(log, "%d %lu\n", round, state) > 0);
    CHECK(fwrite(&state, sizeof state, 1, scratch) == 1 && fflush(scratch) == 0);
    publish(round, state);
    printf("round %d: %lu\n", round, state);
    fflush(stdout);
  }

  uint64_t sum = 0;
  for (rewind(scratch); fread(&state, sizeof state, 1, scratch) == 1;) sum += state;
  printf("sum %lu\n", sum);
  return 7;
}
