/* Works in the way that its argument names, in two stages. The first follows a SIGUSR1 and ends
 * with the line "holding". The site crashes there, and the second stage follows a SIGUSR2. */
#include <fcntl.h>
#include <perdure/perdure.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { large_bytes = (3 << 20) + 1, mapped_bytes = 8192, draws = 2000 };

static const char* name;

static void require(int holds, int line) {
  if (holds) return;
  dprintf(STDOUT_FILENO, "line %d: %m\n", line);
  exit(1);
}
#define REQUIRE(condition) require(condition, __LINE__)

static void await(int number) {
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, number);
  sigwait(&one, &number);
}

static void hold(void) {
  dprintf(STDOUT_FILENO, "holding\n");
  await(SIGUSR2);
}

static void* append(void* word) {
  const int file = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
  REQUIRE(dprintf(file, "%s ", (const char*)word) > 0 && close(file) == 0);
  return NULL;
}

static void append_in_a_thread_and_a_child(void) {
  pthread_t thread;
  REQUIRE(pthread_create(&thread, NULL, append, "thread") == 0 && pthread_join(thread, NULL) == 0);
  if (fork() == 0) _exit(append("child") != NULL);
  int status = 0;
  REQUIRE(wait(&status) > 0 && status == 0);
}

static void work_under_locks(void) {
  const int mutex = open("mutex", O_RDWR | O_CREAT, 0644);
  const int data = open("data", O_RDWR);
  const struct flock first_byte = {.l_type = F_WRLCK, .l_len = 1};
  char letter = 0;
  REQUIRE(flock(mutex, LOCK_EX) == 0);
  append_in_a_thread_and_a_child();
  REQUIRE(flock(mutex, LOCK_UN) == 0 && flock(mutex, LOCK_EX) == 0);
  REQUIRE(fcntl(data, F_SETLKW, &first_byte) == 0 && read(data, &letter, 1) == 1);
  REQUIRE(perdure_journal_append("done", "locked", 6) >= 0);
  hold();
  ++letter;
  REQUIRE(pwrite(data, &letter, 1, 0) == 1 && close(data) == 0 && close(mutex) == 0);
}

static struct perdure_bytes text(const char* string) {
  return (struct perdure_bytes){string, strlen(string)};
}

static struct perdure_result call(struct perdure_request request) {
  static char buffer[1024];
  struct perdure_result result;
  REQUIRE(perdure_call(&request, &result, buffer, sizeof buffer) == 0 && result.error == 0);
  return result;
}

static int open_queue(void) {
  return call((struct perdure_request){perdure_attach("queue-0"), PERDURE_OP_OPEN_QUEUE,
                                       .string_count = 1, .strings = {text(name)}})
      .opened;
}

static uint64_t take(int queue) {
  return call((struct perdure_request){queue, PERDURE_OP_TAKE_WAIT}).numbers[0];
}

static void work_on_a_job(int reopens) {
  int queue = open_queue();
  uint64_t job = take(queue);
  if (reopens) {
    REQUIRE(close(queue) == 0);
    queue = open_queue();
    job = take(queue);
  }
  append_in_a_thread_and_a_child();
  perdure_upgrade_point();
  hold();
  call((struct perdure_request){perdure_attach("ledger-0"),
                                PERDURE_OP_TRANSFER,
                                1,
                                3,
                                {1},
                                {text("customer"), text("carrier"), text(name)}});
  call((struct perdure_request){queue, PERDURE_OP_ACK, 1, 0, {job}});
}

static void read_a_shared_mapping(void) {
  const char* data = mmap(NULL, mapped_bytes, PROT_READ, MAP_SHARED, open("data", O_RDONLY), 0);
  REQUIRE(data != MAP_FAILED && data[0] == 'a');
  append_in_a_thread_and_a_child();
  hold();
  REQUIRE(data[mapped_bytes - 1] == 'z');
}

static void write_much_to_a_journal(void) {
  char* bytes = memset(malloc(large_bytes), 'x', large_bytes);
  const int journal = open("/perdure/journal/large", O_WRONLY | O_CREAT, 0644);
  struct stat status;
  REQUIRE(write(journal, bytes, large_bytes) == large_bytes);
  REQUIRE(fstat(journal, &status) == 0 && status.st_size == large_bytes);
  append_in_a_thread_and_a_child();
  hold();
  REQUIRE(write(journal, memset(bytes, 'y', large_bytes), large_bytes) == large_bytes);
}

static uint64_t sum_of_draws(void) {
  uint64_t sum = 0;
  for (uint64_t i = 0, number = 0; i < draws; ++i, sum += number) {
    __asm__ volatile("rdrand %0" : "=r"(number));
  }
  return sum;
}

static void draw_numbers(void) {
  const uint64_t sum = sum_of_draws();
  uint64_t saved = 0;
  const int file = open("sum", O_RDWR | O_CREAT, 0644);
  REQUIRE(write(file, &sum, sizeof sum) == sizeof sum);
  append_in_a_thread_and_a_child();
  hold();
  REQUIRE(pread(file, &saved, sizeof saved, 0) == sizeof saved && saved == sum);
  REQUIRE(sum_of_draws() != sum);
}

static int is_way(const char* way) { return strncmp(name, way, strlen(way)) == 0; }

int main(int count, char** words) {
  name = words[count - 1];
  sigset_t both;
  sigemptyset(&both);
  sigaddset(&both, SIGUSR1);
  sigaddset(&both, SIGUSR2);
  sigprocmask(SIG_BLOCK, &both, NULL);
  dprintf(STDOUT_FILENO, "ready\n");
  await(SIGUSR1);

  if (is_way("locks")) work_under_locks();
  if (is_way("job") || is_way("reopened")) work_on_a_job(is_way("reopened"));
  if (is_way("mapping")) read_a_shared_mapping();
  if (is_way("journal")) write_much_to_a_journal();
  if (is_way("rdrand")) draw_numbers();
  append("done");
  return 0;
}
