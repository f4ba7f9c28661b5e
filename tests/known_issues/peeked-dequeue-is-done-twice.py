#!/usr/bin/python3
"""A C worker reads a dequeued message with perdure_peek, passes it on to another queue, and exits.

Right: a second worker does not do it again. CONTROL=1 reads it with
perdure_finish.
"""
import os

from case import C_HEAD, PREFIX, build, finish, perdure, start, until, verdict

PROGRAM = C_HEAD + r"""
#include <perdure/perdure.h>
static char buffer[4096];
static struct perdure_result result;
static int call(int handle, int code, const char* text) {
  struct perdure_request request = {
      handle, code, .string_count = 1, .strings = {{text, strlen(text)}}};
  memset(&result, 0, sizeof result);
  if (perdure_call(&request, &result, buffer, sizeof buffer) || result.error) exit(2);
  return result.opened;
}
int main(int count, char** arguments) {
  int root = perdure_attach("queue-0"), done = call(root, PERDURE_OP_OPEN_QUEUE, "done");
  struct perdure_request take = {call(root, PERDURE_OP_OPEN_QUEUE, "jobs"), PERDURE_OP_DEQUEUE};
  int64_t number;
  perdure_start(&take, 1, &number);
  perdure_finish(number, 0, NULL, NULL, 0);
  if (count > 1 ? perdure_finish(number, 0, &result, buffer, sizeof buffer) || result.error
                : perdure_peek(number, &result, buffer, sizeof buffer))
    return 0;
  call(done, PERDURE_OP_ENQUEUE, strndup(result.strings[0].data, result.strings[0].size));
  return 1;
}
"""
worker = build(PROGRAM, f"-I{PREFIX}/include", f"{PREFIX}/lib/libperdure.a")
worker += ["finish"] if os.environ.get("CONTROL") else []
perdure("up")
perdure("queue", "enqueue", "jobs", "tour")
for name in "first", "second":
    start(name, worker, "--grant", "queue-0")
    finish(name)
    until(lambda: "0 taken" in perdure("queue", "length", "jobs").stdout, 10)
jobs, done = (perdure("queue", "length", queue).stdout for queue in ("jobs", "done"))
verdict(done.startswith("1 waiting"), f"jobs: {jobs}; done: {done}")
