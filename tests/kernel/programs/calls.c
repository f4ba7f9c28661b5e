#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/time.h>
#include <unistd.h>

#include "show.h"
#include "test_server.h"

enum { millisecond = 1000000 };

static int root;
static char buffer[64];
static struct perdure_result results[4];
static struct perdure_status status;

static struct perdure_request request(int handle, uint32_t code, const char* text) {
  return (struct perdure_request){handle, code, 0, 1, .strings = {{text, strlen(text)}}};
}

static int64_t start(struct perdure_request one) {
  int64_t call;
  CHECK(perdure_start(&one, 1, &call) == 0);
  return call;
}

static int finish(int64_t call, int64_t timeout) {
  return perdure_finish(call, timeout, results, buffer, sizeof buffer);
}

static int collect(size_t buffer_size, int64_t deadline) {
  return perdure_collect(results, 4, buffer, buffer_size, deadline, &status);
}

static int says(const struct perdure_result* result, const char* text) {
  return result->error == 0 && result->strings[0].size == strlen(text) &&
         memcmp(result->strings[0].data, text, strlen(text)) == 0;
}

static int readable(int descriptor, int timeout) {
  return poll(&(struct pollfd){descriptor, POLLIN, 0}, 1, timeout);
}

static int64_t now(void) {
  CHECK(perdure_get_status(&status) == 0);
  return status.running_ns;
}

static void batches(void) {
  struct perdure_request batch[] = {request(root, op_echo, "one"), request(1, op_echo, "no handle"),
                                    request(root, op_echo, "two"), request(root, op_echo, "three")};
  int64_t calls[4];
  CHECK(perdure_start(batch, 4, NULL) == -EFAULT);
  CHECK(perdure_start(batch, 4, calls) == 0 && calls[1] == -EBADF);
  CHECK(finish(calls[3], 0) == 0 && says(results, "three"));
  CHECK(finish(calls[3], 0) == -ENOENT);
  CHECK(readable(root, 0));

  CHECK(collect(2, -1) == -ERANGE && results[0].message.size == 3);
  CHECK(perdure_finish(calls[0], 0, (void*)8, buffer, sizeof buffer) == -EFAULT);
  CHECK(perdure_finish(calls[0], 0, NULL, buffer, sizeof buffer) == 0);
  CHECK(collect(5, -1) == 1 && results[0].call == calls[0] && says(results, "one"));
  CHECK(collect(5, -1) == 1 && results[0].call == calls[2] && says(results, "two"));
  CHECK(!readable(root, 0));

  const int64_t deadline = now() + 5 * millisecond;
  CHECK(collect(5, deadline) == 0 && status.running_ns >= deadline);
}

static void refusals(void) {
  struct perdure_request large = request(root, op_echo, "");
  large.strings[0].size = PERDURE_BYTES_MAX + 1;
  CHECK(start(large) == -EMSGSIZE);
  CHECK(start(request(root, PERDURE_OP_CLOSE, "")) == -EINVAL);
  CHECK(perdure_attach("ledger-9") == -EACCES);
  CHECK(perdure_cancel(12345) == -ENOENT);
  CHECK(perdure_journal_append("/stdout", "x", 1) == -EINVAL);
}

static int rings;
static void ring(int signal) { rings += signal == SIGALRM; }

static void timeouts(void) {
  struct perdure_request slow = request(root, op_hang, "");
  slow.timeout_ns = 10 * millisecond;
  int64_t began = now();
  const int64_t call = start(slow);
  CHECK(collect(0, -1) == 1 && results[0].flags == PERDURE_TIMED_OUT);
  CHECK(results[0].error == ETIMEDOUT && status.running_ns >= began + slow.timeout_ns);
  CHECK(collect(0, now() + 100 * millisecond) == 0);

  /* Handlers neither end the wait nor start its timeout again. */
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);
  began = now();
  CHECK(finish(call, 50 * millisecond) == 0 && results[0].flags == PERDURE_TIMED_OUT);
  CHECK(rings == 2 && now() >= began + 50 * millisecond);
  setitimer(ITIMER_REAL, &(struct itimerval){}, NULL);

  CHECK(perdure_cancel(call) == 0 && readable(root, -1));
  CHECK(finish(call, -1) == 0 && results[0].error == ECANCELED && results[0].flags == 0);
}

static void starting_and_waiting_at_once(void) {
  const struct perdure_request echo = request(root, op_echo, "hello");
  const struct perdure_request stray = request(1, op_echo, "no handle");
  CHECK(perdure_call(&stray, results, buffer, sizeof buffer) == -EBADF);
  CHECK(perdure_call(&echo, results, buffer, sizeof buffer) == 0 && says(results, "hello"));
  CHECK(perdure_call(&echo, results, buffer, 2) == -ERANGE && results[0].message.size == 5);
  const int64_t before = results[0].call;
  CHECK(finish(before, 0) == 0 && says(results, "hello"));

  /* Handlers make the system call begin again, but not the call. */
  struct perdure_request slow = request(root, op_hang, "");
  slow.timeout_ns = 50 * millisecond;
  rings = 0;
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL);
  CHECK(perdure_call(&slow, results, buffer, sizeof buffer) == 0);
  CHECK(rings == 2 && results[0].flags == PERDURE_TIMED_OUT && results[0].call == before + 1);
  setitimer(ITIMER_REAL, &(struct itimerval){}, NULL);
  CHECK(perdure_cancel(before + 1) == 0);
  CHECK(finish(before + 1, -1) == 0 && results[0].error == ECANCELED);
}

static void opened_handles(void) {
  struct perdure_request open = request(root, PERDURE_OP_OPEN, "made");
  open.number_count = 2;
  open.numbers[0] = O_WRONLY | O_CREAT;
  open.numbers[1] = 0600;
  CHECK(finish(start(open), 0) == 0 && results[0].opened >= 0);
  const int file = results[0].opened;
  const int64_t append = start(request(file, PERDURE_OP_APPEND, "through a handle"));
  CHECK(close(file) == 0 && finish(append, 0) == 0 && results[0].error == 0);
}

static void attaching_without_a_wait(void) {
  CHECK(perdure_attach_start("ledger-9") == -EACCES);
  const int64_t call = perdure_attach_start("storage-0");
  CHECK(collect(0, -1) == 1 && results[0].call == call && results[0].opened >= 0);
  const int other_root = results[0].opened;
  CHECK(finish(start(request(other_root, op_echo, "hello")), 0) == 0 && says(results, "hello"));
  CHECK(close(other_root) == 0);
}

static void journals(void) {
  CHECK(perdure_journal_append("plans", "first", 5) == 5);
  const int64_t call = perdure_journal_start("plans", "second", 6);
  CHECK(collect(0, -1) == 1 && results[0].call == call && results[0].numbers[0] == 11);
}

int main(void) {
  root = perdure_attach("storage-0");
  CHECK(root >= 0);
  batches();
  refusals();
  timeouts();
  starting_and_waiting_at_once();
  opened_handles();
  attaching_without_a_wait();
  journals();
  start(request(root, op_echo, "never collected"));
  puts("done");
}
