/* Takes a job from the queue that its argument names, journals it and never acknowledges it, while
 * it passes upgrade points. The name also says who takes the job: the first thread if it is
 * "alone", a child that exits if it is "child", and else a second thread. */
#include <perdure/perdure.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static int jobs;

static struct perdure_result call(struct perdure_request request) {
  static char buffer[1024];
  int64_t number = 0;
  struct perdure_result result;
  if (perdure_start(&request, 1, &number) != 0 ||
      perdure_finish(number, 0, &result, buffer, sizeof buffer) != 0 || result.error != 0) {
    exit(1);
  }
  return result;
}

static void work(void) {
  call((struct perdure_request){jobs, PERDURE_OP_TAKE_WAIT});
  if (perdure_journal_append("paid", "x", 1) < 0) exit(1);
  dprintf(STDOUT_FILENO, "paid\n");
}

static void* work_and_stay(void* unused) {
  work();
  pause();
  return unused;
}

int main(int count, char** words) {
  if (count != 2) return 2;
  jobs =
      call((struct perdure_request){perdure_attach("queue-0"), PERDURE_OP_OPEN_QUEUE,
                                    .string_count = 1, .strings = {{words[1], strlen(words[1])}}})
          .opened;
  pthread_t worker;
  if (strcmp(words[1], "alone") == 0) {
    work();
  } else if (strcmp(words[1], "child") != 0) {
    pthread_create(&worker, NULL, work_and_stay, NULL);
  } else if (fork() == 0) {
    work();
    return 1;
  } else {
    wait(NULL);
  }
  for (;; usleep(50000)) perdure_upgrade_point();
}
