/* Writes on its mount in the way that its argument names, in three stages. Before the first
 * SIGUSR1 its server runs. Between that and SIGUSR2 the server is away, and the site crashes. */
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/wait.h>
#include <unistd.h>

/* PERDURE_SYS_UPGRADE_POINT */
static const long upgrade_point = 0x50440c;
/* ext4 has no room for a byte there. */
static const off_t too_far = (off_t)1 << 50;

static void say(const char* what, long result) {
  dprintf(STDOUT_FILENO, "%s: %s\n", what, result < 0 ? strerror(errno) : "done");
}

static void await(int number) {
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, number);
  sigwait(&one, &number);
}

static long write_letters(int file, int log) {
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    if (write(file, &letter, 1) != 1) return -1;
  }
  return write(log, "one ", 4);
}

static long write_in_a_child(int file, int log) {
  if (fork() == 0) _exit(write_letters(file, log) < 0);
  int status = 0;
  return wait(&status) < 0 || status != 0 ? -1 : 0;
}

int main(int count, char** words) {
  const char* way = words[count - 1];
  sigset_t both;
  sigemptyset(&both);
  sigaddset(&both, SIGUSR1);
  sigaddset(&both, SIGUSR2);
  sigprocmask(SIG_BLOCK, &both, NULL);
  const int file = open("file", O_WRONLY | O_CREAT, 0644);
  const int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
  const int source = open("/tmp/source", O_RDWR | O_CREAT, 0600);
  if (pwrite(source, "copied", 6, 0) != 6 || unlink("/tmp/source") != 0) return 1;

  if (strcmp(way, "failed") == 0 || strcmp(way, "upgradable") == 0) {
    say("write", pwrite(file, "lost", 4, too_far));
  }
  say("ready", access("original", F_OK));
  await(SIGUSR1);

  while (strcmp(way, "upgradable") == 0 && syscall(upgrade_point) >= 0) usleep(50000);
  if (strcmp(way, "unanswered") == 0) say("write", write_letters(file, log));
  if (strcmp(way, "child") == 0) say("write", write_in_a_child(file, log));
  if (strcmp(way, "copy") == 0) say("write", sendfile(file, source, NULL, 6));
  if (strcmp(way, "doomed") == 0 || strcmp(way, "unchecked") == 0) {
    say("write", pwrite(file, "lost", 4, too_far));
  }
  await(SIGUSR2);

  if (strcmp(way, "unchecked") == 0) return 0;
  say("remove", unlink("original"));
  say("sync", fsync(file));
  say("too far", pwrite(file, "lost", 4, too_far));
  say("more", write(file, "!", 1) < 0 ? -1 : write(log, "two", 3));
  say("close", close(file));
  return 0;
}
