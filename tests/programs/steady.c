/* steady: a program of constant size. For each number in its input it makes that many calls, half
 * of them writes, while it rewrites its heap and a scratch file. Then it prints "done". */
#include <fcntl.h>
#include <perdure/perdure.h>
#include <string.h>
#include <unistd.h>

#include "check.h"

enum { batch = 100 };
static char heap[256 << 10];

/* Opens a queue, passes messages through it, and closes it. */
static void make_calls(int root) {
  const struct perdure_request opening = {
      .handle = root, .code = PERDURE_OP_OPEN_QUEUE, .string_count = 1, .strings = {{"jobs", 4}}};
  struct perdure_result result;
  char buffer[1024];
  int64_t calls[batch];
  CHECK(perdure_start(&opening, 1, calls) == 0);
  CHECK(perdure_finish(calls[0], 0, &result, buffer, sizeof buffer) == 0 && result.error == 0);
  const int queue = result.opened;

  static const uint32_t codes[] = {PERDURE_OP_ENQUEUE, PERDURE_OP_QUEUE_LENGTH, PERDURE_OP_DEQUEUE,
                                   PERDURE_OP_PROBE};
  struct perdure_request requests[batch];
  for (int i = 0; i < batch; ++i) {
    requests[i] = (struct perdure_request){
        .handle = queue, .code = codes[i % 4], .string_count = i % 4 == 0, .strings = {{heap, 64}}};
  }
  CHECK(perdure_start(requests, batch, calls) == 0);
  for (int i = 0; i < batch; ++i) {
    CHECK(perdure_finish(calls[i], 0, &result, buffer, sizeof buffer) == 0 && result.error == 0);
  }
  CHECK(close(queue) == 0);
}

int main(void) {
  const int root = perdure_attach("queue-0");
  const int scratch = open("/tmp/scratch", O_WRONLY | O_CREAT, 0600);
  CHECK(root >= 0 && scratch >= 0);
  uint32_t chance = 1;
  for (long count = 0; scanf("%ld", &count) == 1;) {
    for (; count > 0; count -= batch) {
      for (size_t i = 0; i < sizeof heap; ++i) heap[i] = (chance = chance * 1664525 + 1) >> 24;
      CHECK(pwrite(scratch, heap, 4096, 0) == 4096);
      make_calls(root);
    }
    CHECK(puts("done") >= 0 && fflush(stdout) == 0);
  }
  return 0;
}
