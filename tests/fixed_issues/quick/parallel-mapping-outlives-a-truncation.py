#!/usr/bin/python3
"""Under `--parallel`, a parent empties a shared file that its busy child has mapped. Right: the
child's next read of it raises SIGBUS. CONTROL=1 runs without that option."""

from known_case import C_HEAD, CONTROL, ONLY_STORAGE, build, ended, perdure, start, verdict

perdure("up", *ONLY_STORAGE)
start("job", build(C_HEAD + r"""
int main(void) {
  const int file = memfd_create("table", 0), both = PROT_READ | PROT_WRITE;
  ftruncate(file, 4096);
  volatile char* table = mmap(0, 4096, both, MAP_SHARED, file, 0);
  volatile char* step = mmap(0, 4096, both, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (!fork()) {
    *step = *table = 1;
    while (*step == 1) {}
    _exit(*table);
  }
  while (*step == 0) usleep(1000);
  ftruncate(file, 0);
  *step = 2;
  int status;
  wait(&status);
  puts(WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "it read past the end");
}
"""), *([] if CONTROL else ["--parallel"]))
words = ended("job")
verdict(words == "Bus error", words)
