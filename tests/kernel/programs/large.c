/* A large program that copies itself into its folder, and then maps, reads or runs the copy. */
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "show.h"

enum { table_bytes = 20 << 20 };
static const volatile char table[table_bytes] = {1, [table_bytes / 2] = 2, [table_bytes - 1] = 3};
static volatile char variable[9] = {[8] = 4};
static volatile char zeros[64];

static long sum(const volatile char* bytes, long size) {
  unsigned long total = 0;
  for (long i = 0; i < size; ++i) total = total * 31 + (unsigned char)bytes[i];
  return (long)(total >> 1);
}

int main(int count, char** words) {
  CHECK(count == 2);
  if (strcmp(words[1], "show") == 0) {
    SHOW(sum(table, sizeof table));
    SHOW(sum(variable, sizeof variable));
    SHOW(sum(zeros, sizeof zeros));
    return 0;
  }
  const int self = open(words[0], O_RDONLY);
  const long size = lseek(self, 0, SEEK_END);
  char* bytes = mmap(NULL, size, PROT_READ, MAP_PRIVATE, self, 0);
  const int copy = open("copy", O_RDWR | O_CREAT, 0755);
  for (long done = 0, piece; done < size; done += piece) {
    CHECK((piece = write(copy, bytes + done, size - done < 1 << 20 ? size - done : 1 << 20)) > 0);
  }
  if (strcmp(words[1], "map") == 0) {
    const char* view = mmap(NULL, size - 4096, PROT_READ, MAP_PRIVATE, copy, 4096);
    SHOW(memcmp(view, bytes + 4096, size - 4096));
    SHOW(pread(self, (char*)view + size / 2, 1, 0));
  } else if (strcmp(words[1], "read") == 0) {
    char* into = malloc(size);
    SHOW(pread(copy, into, size, 0) == size && memcmp(into, bytes, size) == 0);
  } else if (strcmp(words[1], "write") == 0) {
    SHOW(pwrite(copy, bytes, size, 0) == size);
  } else {
    close(copy);
    SHOW(execl("./copy", "copy", "show", NULL));
  }
  return 0;
}
