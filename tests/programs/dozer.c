/* dozer: until there is a file "enough", pays amounts that depend on when each of its waits ended,
 * and prints each. A second thread keeps vector registers busy, and a timer's signal comes now and
 * then. */
#include <errno.h>
#include <perdure/perdure.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "check.h"

static volatile sig_atomic_t signals;
static volatile int is_over;

static void on_signal(int number) { signals += number; }

static int64_t now(void) {
  struct timespec time;
  CHECK(clock_gettime(CLOCK_MONOTONIC, &time) == 0);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void* count_in_a_register(void* nothing) {
  double sum = 0;
  for (long count = 0; !is_over; ++count) {
    CHECK(sum == count);
    struct perdure_status status;
    __asm__ volatile("movsd %0, %%xmm9" : : "m"(sum) : "xmm9");
    CHECK(perdure_get_status(&status) == 0);
    CHECK(perdure_collect(NULL, 0, NULL, 0, status.running_ns + 30000000, &status) == 0);
    __asm__ volatile("movsd %%xmm9, %0" : "=m"(sum));
    sum += 1;
  }
  return nothing;
}

static struct perdure_bytes text(const char* string) {
  return (struct perdure_bytes){string, strlen(string)};
}

int main(void) {
  const int ledger = perdure_attach("ledger-0");
  int ends[2];
  pthread_t thread;
  CHECK(ledger >= 0 && pipe(ends) == 0 && signal(SIGALRM, on_signal) != SIG_ERR);
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 47000}, {0, 47000}}, NULL) == 0);
  CHECK(pthread_create(&thread, NULL, count_in_a_register, NULL) == 0);

  struct perdure_status status = {0};
  for (int i = 0; i % 20 != 19 || access("enough", F_OK) != 0; ++i) {
    const int64_t from = now();
    struct timespec left = {0, 2000000};
    while (nanosleep(&left, &left) != 0) CHECK(errno == EINTR);
    CHECK(now() >= from + 2000000);
    for (int j = 0; j < 2; ++j) CHECK(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, 1) <= 0);

    const int64_t cents = 1 + (now() + status.running_ns + signals) % 1000;
    const struct perdure_request transfer = {
        .handle = ledger,
        .code = PERDURE_OP_TRANSFER,
        .number_count = 1,
        .string_count = 3,
        .numbers = {cents},
        .strings = {text("customer"), text("carrier"), text("")}};
    int64_t call = 0;
    CHECK(perdure_start(&transfer, 1, &call) == 0 && call > 0);
    CHECK(dprintf(STDOUT_FILENO, "%ld\n", cents) > 0);
    struct perdure_result result;
    char buffer[1024];
    while (perdure_collect(&result, 1, buffer, sizeof buffer, now() + 500000, &status) == 0)
      continue;
    CHECK(result.call == call && result.error == 0);
  }
  is_over = 1;
  CHECK(pthread_join(thread, NULL) == 0);
  return 0;
}
