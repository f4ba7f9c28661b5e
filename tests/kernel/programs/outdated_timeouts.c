/* Prints the whole seconds after which a timeout of 10 ms is reported, by each way to get it. */
#include "show.h"
#include "test_server.h"

static long seconds(void) {
  struct perdure_status status;
  CHECK(perdure_get_status(&status) == 0);
  return (long)(status.running_ns / 1000000000);
}

int main(int count, char** words) {
  struct perdure_request slow = {perdure_attach("storage-0"), op_hang, .timeout_ns = 10000000};
  struct perdure_result result;
  int64_t call;
  const long began = seconds();
  CHECK(count == 2 && perdure_start(&slow, 1, &call) == 0);
  if (strcmp(words[1], "collect") == 0) {
    CHECK(perdure_collect(&result, 1, NULL, 0, -1, NULL) == 1);
  } else {
    CHECK(perdure_finish(call, 0, &result, NULL, 0) == 0);
  }
  CHECK(result.flags == PERDURE_TIMED_OUT);
  printf("%ld\n", seconds() - began);
}
