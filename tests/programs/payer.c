/* payer COUNT [rdrand]: pays amounts that it draws by chance and from the clock, and journals and
 * prints each. With "rdrand" it draws them in a way that no log can record. */
#include <fcntl.h>
#include <perdure/perdure.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#include "check.h"

static struct perdure_bytes text(const char* string) {
  return (struct perdure_bytes){string, strlen(string)};
}

/* The node cannot patch that. */
static uint32_t draw_in_generated_code(void) {
  static const unsigned char rdrand_until_carry[] = {0x0f, 0xc7, 0xf0, 0x73, 0xfb, 0xc3};
  static uint32_t (*draw)(void);
  if (draw == NULL) {
    void* page = mmap(NULL, sizeof rdrand_until_carry, PROT_READ | PROT_WRITE | PROT_EXEC,
                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(page != MAP_FAILED);
    memcpy(page, rdrand_until_carry, sizeof rdrand_until_carry);
    memcpy(&draw, &page, sizeof draw);
  }
  return draw();
}

static int64_t draw_cents(int unrecorded) {
  uint32_t chance = 0;
  struct timespec now;
  CHECK(getrandom(&chance, sizeof chance, 0) == sizeof chance);
  CHECK(clock_gettime(CLOCK_REALTIME, &now) == 0);
  if (unrecorded) chance = draw_in_generated_code();
  return 1 + (chance + now.tv_nsec) % 1000000;
}

int main(int argc, char** argv) {
  const int ledger = perdure_attach("ledger-0");
  if (ledger < 0) {
    printf("cannot attach: %s\n", strerror(-ledger));
    return 1;
  }
  const int journal = open("/perdure/journal/paid", O_WRONLY | O_CREAT | O_APPEND, 0600);
  CHECK(argc >= 2 && journal >= 0);

  for (int i = 0; i < atoi(argv[1]); ++i) {
    char memo[16];
    snprintf(memo, sizeof memo, "%d", i);
    const int64_t cents = draw_cents(argc > 2);
    const struct perdure_request transfer = {
        .handle = ledger,
        .code = PERDURE_OP_TRANSFER,
        .number_count = 1,
        .string_count = 3,
        .numbers = {cents},
        .strings = {text("customer"), text("carrier"), text(memo)}};
    int64_t call = 0;
    struct perdure_result result;
    char buffer[1024];
    CHECK(perdure_start(&transfer, 1, &call) == 0 && call > 0);
    CHECK(perdure_finish(call, 0, &result, buffer, sizeof buffer) == 0 && result.error == 0);

    CHECK(dprintf(journal, "%d %ld\n", i, cents) > 0 && fsync(journal) == 0);
    CHECK(dprintf(STDOUT_FILENO, "%d %ld\n", i, cents) > 0);
    usleep(5000);
  }
  return 0;
}
