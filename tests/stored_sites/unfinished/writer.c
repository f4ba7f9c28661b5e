/* Edits three files, renames one of them, and goes on with the other two. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
  const int table = open("table", O_RDWR);
  const int notes = open("notes", O_WRONLY | O_APPEND);
  const int draft = open("draft", O_WRONLY | O_TRUNC);
  if (pwrite(table, "ab", 2, 2) != 2 || write(notes, "two\n", 4) != 4 ||
      write(draft, "report", 6) != 6 || close(draft) != 0 || fchmod(table, 0600) != 0) {
    return 1;
  }
  if (rename("draft", "report") != 0) return 2;
  return pwrite(table, "cd", 2, 6) == 2 && write(notes, "three\n", 6) == 6 ? 0 : 3;
}
