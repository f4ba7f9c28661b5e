/* The flags of mappings, and advice on them. */
#include <fcntl.h>
#include <sys/mman.h>

#include "in_child.h"

enum { page = 4096, read_write = PROT_READ | PROT_WRITE, anonymous = MAP_PRIVATE | MAP_ANONYMOUS };

static volatile char* pages;

static void touch_first(void) { SHOW(pages[0]); }
static void touch_others(void) { SHOW(pages[page] * 10 + pages[2 * page]); }

static void forking(void) {
  char* first = mmap(NULL, 3 * page, read_write, anonymous, -1, 0);
  memset(first, 7, 3 * page);
  pages = first;
  SHOW(madvise(first, page, MADV_DONTFORK));
  SHOW(madvise(first + page, page, MADV_WIPEONFORK));
  SHOW(in_child(touch_first));
  SHOW(in_child(touch_others));
  touch_others();

  char* moved = mmap(NULL, 2 * page, PROT_NONE, anonymous, -1, 0);
  pages = mremap(first, page, 2 * page, MREMAP_MAYMOVE | MREMAP_FIXED, moved);
  SHOW(in_child(touch_first));
  SHOW(madvise(moved, page, MADV_DOFORK));
  SHOW(in_child(touch_first));
  SHOW(madvise(mmap(NULL, page, read_write, MAP_SHARED | MAP_ANONYMOUS, -1, 0), page,
               MADV_WIPEONFORK));
}

static void growing(void) {
  enum { room = 1024 * page };
  char* bottom = mmap(NULL, room, PROT_READ, anonymous, -1, 0);
  munmap(bottom + page, room - page);
  pages =
      mmap(bottom + room - page, page, read_write, anonymous | MAP_FIXED | MAP_GROWSDOWN, -1, 0);
  SHOW(pages[-1] = 1);
  SHOW(pages[-9 * page] = 2);
  SHOW(mprotect((char*)pages, page, PROT_READ | PROT_GROWSDOWN));
  SHOW(pipe((int*)(pages - 9 * page)));
  SHOW(mprotect(bottom, page, PROT_READ | PROT_GROWSDOWN));
  SHOW(*(volatile char*)(bottom + 2 * page));
}

static void residence(void) {
  char* three = mmap(NULL, 3 * page, read_write, anonymous, -1, 0);
  unsigned char found[3];
  *(volatile char*)(three + page) = 0;
  SHOW(mincore(three, 3 * page, found));
  SHOW((found[0] & 1) * 100 + (found[2] & 1));
}

static void ends(void) {
  const int file = memfd_create("short", 0);
  CHECK(ftruncate(file, 1) == 0);
  char* two = mmap(NULL, 2 * page, read_write, MAP_SHARED, file, 0);
  pages = two + page;
  SHOW(in_child(touch_first));
  SHOW(pipe((int*)pages));
  SHOW(pwrite(file, "x", 1, page) + pages[0]);
  two = mremap(mremap(two, 2 * page, 3 * page, MREMAP_MAYMOVE), 3 * page, 4 * page, MREMAP_MAYMOVE);
  pages = two + 3 * page;
  SHOW(in_child(touch_first));
  SHOW(ftruncate(file, 4 * page) + in_child(touch_first));
  SHOW(ftruncate(file, page) + in_child(touch_first));

  CHECK(write(open("short", O_WRONLY | O_CREAT, 0600), "y", 1) == 1);
  pages = mmap(NULL, 2 * page, read_write, MAP_PRIVATE, open("short", O_RDONLY), 0);
  SHOW(pages[0] + pages[page - 1]);
  pages += page;
  SHOW(in_child(touch_first));
}

int main(void) {
  ends();
  forking();
  SHOW(in_child(growing));
  residence();

  char path[32];
  sprintf(path, "/tmp/advice-%d", getpid());
  CHECK(write(open(path, O_WRONLY | O_CREAT, 0600), "x", 1) == 1);
  const int file = open(path, O_RDONLY);
  unlink(path);
  char* shared = mmap(NULL, page, PROT_READ, MAP_SHARED, file, 0);
  SHOW(mprotect(shared, page, read_write));
  SHOW(madvise(shared, page, MADV_FREE));
  SHOW(msync(shared, page, MS_SYNC | MS_ASYNC));
  SHOW(mmap(NULL, page, PROT_READ, MAP_SHARED_VALIDATE | MAP_SYNC, file, 0));
  SHOW(mmap(NULL, page, PROT_READ, MAP_PRIVATE | MAP_GROWSDOWN, file, 0));
  SHOW(mmap(NULL, 0, PROT_READ, MAP_SHARED, -1, 0));
  SHOW(munmap(shared, page) + munlock(shared, page));
}
