#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "show.h"

enum { page = 4096, read_write = PROT_READ | PROT_WRITE };

static void heap(void) {
  char* start = sbrk(0);
  CHECK(sbrk(3 * page) == start);
  start[3 * page - 1] = 5;
  start[2 * page] = 1;
  CHECK(brk(start + 2 * page) == 0 && brk(start + 1) == 0 && sbrk(0) == start + 1);
  CHECK(brk(start + 3 * page) == 0 && start[2 * page] == 0);
  CHECK(brk(start) == 0 && sbrk(3 * page) == start);
  SHOW(start[3 * page - 1]);
}

static void anonymous(void) {
  char* pages = mmap(NULL, 4 * page, read_write, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(pages, 9, 4 * page);
  SHOW(madvise(pages + page, page, MADV_DONTNEED));
  SHOW(pages[0] * 100 + pages[page] * 10 + pages[2 * page]);
  pages = mremap(pages, 4 * page, 400 * page, MREMAP_MAYMOVE);
  SHOW(pages[3 * page] * 10 + pages[399 * page]);
  SHOW(mprotect(pages, page, PROT_READ));
  SHOW(pipe((int*)pages));
  SHOW(munmap(pages + page, page));
  SHOW(mprotect(pages, 2 * page, PROT_READ));
  SHOW(msync(pages + page, page, MS_SYNC));
  SHOW(madvise(pages + 1, page, MADV_WILLNEED));
  SHOW(mmap(pages, page, read_write, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
  SHOW(mmap(NULL, 0, read_write, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  SHOW(mmap(NULL, -page, read_write, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

static void shared(void) {
  char* pages = mmap(NULL, page, read_write, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  *pages = 4;
  SHOW(madvise(pages, page, MADV_DONTNEED) + *pages);
  CHECK(mmap(pages, page, read_write, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == pages);
  *pages = 4;
  SHOW(madvise(pages, page, MADV_DONTNEED) + *pages);
}

static void of_files(void) {
  const int host = open("/bin/sh", O_RDONLY);
  char* shell = mmap(NULL, page, read_write, MAP_PRIVATE, host, 0);
  SHOW(mmap(NULL, page, read_write, MAP_SHARED, host, 0));
  close(host);
  shell[0] = '>';
  printf("%.4s\n", shell);

  const int own = open("data", O_RDWR | O_CREAT, 0600);
  SHOW(pwrite(own, "second page", 11, page));
  char* text = mmap(NULL, page, PROT_READ, MAP_PRIVATE, open("data", O_RDONLY), page);
  SHOW(madvise(text, page, MADV_DONTNEED));
  puts(text);
  const int unnamed = memfd_create("data", 0);
  SHOW(pwrite(unnamed, "shared page", 11, page));
  text = mmap(NULL, page, PROT_READ, MAP_SHARED, unnamed, page);
  SHOW(madvise(text, page, MADV_DONTNEED));
  puts(text);
  SHOW(mmap(NULL, page, PROT_READ, MAP_PRIVATE, 99, 0));
}

int main(void) {
  heap();
  anonymous();
  shared();
  of_files();
}
