/* Does to a large mapping of a file all that can be done to one. Each step has pages of its own. */
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "show.h"

enum { step = 1 << 20, size = 12 * step + 100, page = 4096 };

static long sum(const volatile char* bytes, long count) {
  unsigned long total = 0;
  for (long i = 0; i < count; ++i) total = total * 31 + (unsigned char)bytes[i];
  return (long)(total >> 1);
}

static char* at(char* view, long steps) { return view + steps * step; }

int main(void) {
  const int out = open("table", O_WRONLY | O_CREAT, 0644);
  for (long place = 0; place < size; place += step / 4) {
    const long mark[2] = {place + 1, -place};
    CHECK(pwrite(out, mark, sizeof mark, place) == sizeof mark);
  }
  CHECK(ftruncate(out, size) == 0 && close(out) == 0);
  const int in = open("table", O_RDONLY);
  char* shared = mmap(NULL, size + step, PROT_READ, MAP_SHARED, in, 0);
  char* view = mmap(NULL, size, PROT_READ, MAP_PRIVATE, in, 0);
  CHECK(shared != MAP_FAILED && view != MAP_FAILED && close(in) == 0 && unlink("table") == 0);

  int ends[2];
  char bytes[3 * page];
  CHECK(pipe(ends) == 0);
  SHOW(write(ends[1], at(shared, 1) - 50, sizeof bytes));
  SHOW(sum(bytes, read(ends[0], bytes, sizeof bytes)));
  SHOW(write(ends[1], at(shared, 13) - page, 1));

  SHOW(mprotect(at(view, 2), 2L * step, PROT_READ | PROT_WRITE));
  at(view, 2)[20] = 7;
  SHOW(write(ends[1], bytes, sizeof bytes));
  SHOW(read(ends[0], at(view, 3) + 30, sizeof bytes));
  SHOW(sum(at(view, 2), 2L * step));

  if (fork() == 0) {
    SHOW(sum(at(view, 2), 3L * step));
    return 0;
  }
  CHECK(wait(NULL) > 0);
  SHOW(madvise(at(view, 2), step, MADV_DONTNEED));
  SHOW(sum(at(view, 2), step));

  char* moved = mremap(at(view, 5), page, step, MREMAP_MAYMOVE);
  SHOW(sum(moved, step));
  SHOW(munmap(at(view, 7), step));
  SHOW(mremap(at(view, 6), step, 2L * step, 0) == at(view, 6));
  SHOW(sum(at(view, 6), 2L * step));

  const int fixed = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
  SHOW(mmap(at(view, 9), page, PROT_READ, fixed, -1, 0) == at(view, 9));
  SHOW(sum(at(view, 8), 3L * step));
  SHOW(sum(shared, size + 200));
  return 0;
}
