/* closer: closes a queue while a dequeue waits on it and a read waits behind that, and prints how
 * the dequeue ends. */
#include <errno.h>
#include <perdure/perdure.h>
#include <unistd.h>

#include "check.h"

static struct perdure_result finish(int64_t call) {
  static char buffer[1024];
  struct perdure_result result;
  CHECK(call > 0 && perdure_finish(call, 0, &result, buffer, sizeof buffer) == 0);
  return result;
}

int main(void) {
  const struct perdure_request open_jobs = {.handle = perdure_attach("queue-0"),
                                            .code = PERDURE_OP_OPEN_QUEUE,
                                            .string_count = 1,
                                            .strings = {{"jobs", 4}}};
  int64_t calls[2];
  CHECK(perdure_start(&open_jobs, 1, calls) == 0);
  const int jobs = finish(calls[0]).opened;

  const struct perdure_request requests[] = {{.handle = jobs, .code = PERDURE_OP_DEQUEUE_WAIT},
                                             {.handle = jobs, .code = PERDURE_OP_QUEUE_LENGTH}};
  CHECK(perdure_start(requests, 2, calls) == 0);
  CHECK(close(jobs) == 0);

  puts(finish(calls[0]).error == ECANCELED ? "cancelled" : "not cancelled");
  CHECK(finish(calls[1]).error == 0);
  return 0;
}
