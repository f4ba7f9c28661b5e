/* caller: does what each line of its input says with the C library, and prints a line of numbers.
 * tests/e2e/caller.py drives it.
 *
 *   attach SERVER | open PATH | close FD             -> the result
 *   start FD CODE TOKEN TIMEOUT_NS COUNT NUMBER... STRING...  -> the call
 *   finish CALL                                      -> the result, error, flags, opened, numbers
 *   status                                           -> running_ns, resumes, away_ns
 *   random                                           -> a random number
 */
#include <fcntl.h>
#include <perdure/perdure.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

#include "check.h"

static const char* word(void) { return strtok(NULL, " \n"); }
static int64_t number(void) { return strtoll(word(), NULL, 10); }

static void start(void) {
  struct perdure_request request = {0};
  request.handle = number();
  request.code = number();
  request.lease_token = number();
  request.timeout_ns = number();
  request.number_count = number();
  for (uint32_t i = 0; i < request.number_count; ++i) request.numbers[i] = number();
  for (const char* text; (text = word()) != NULL;) {
    request.strings[request.string_count++] = (struct perdure_bytes){text, strlen(text)};
  }
  int64_t call = 0;
  CHECK(perdure_start(&request, 1, &call) == 0);
  printf("%ld", call);
}

static void finish(void) {
  static char buffer[1 << 16];
  struct perdure_result result = {0};
  const int finished = perdure_finish(number(), 0, &result, buffer, sizeof buffer);
  printf("%d %d %u %d", finished, result.error, result.flags, result.opened);
  for (uint32_t i = 0; i < result.number_count; ++i) printf(" %ld", result.numbers[i]);
}

static void status(void) {
  struct perdure_status now;
  CHECK(perdure_get_status(&now) == 0);
  printf("%ld %lu %ld", now.running_ns, now.resumes, now.away_ns);
}

static void draw(void) {
  int64_t chance = 0;
  CHECK(getrandom(&chance, sizeof chance, 0) == sizeof chance);
  printf("%ld", chance);
}

int main(void) {
  for (char line[4096]; fgets(line, sizeof line, stdin) != NULL;) {
    const char* command = strtok(line, " \n");
    if (strcmp(command, "attach") == 0) printf("%d", perdure_attach(word()));
    if (strcmp(command, "open") == 0) printf("%d", open(word(), O_RDONLY));
    if (strcmp(command, "close") == 0) printf("%d", close(number()));
    if (strcmp(command, "start") == 0) start();
    if (strcmp(command, "finish") == 0) finish();
    if (strcmp(command, "status") == 0) status();
    if (strcmp(command, "random") == 0) draw();
    CHECK(puts("") >= 0 && fflush(stdout) == 0);
  }
  return 0;
}
