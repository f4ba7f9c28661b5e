#!/usr/bin/python3
"""A program notes its place in a mounted folder with telldir, and removes the files before it. It
opens the folder again, and seeks there. Right: it sees all the files that are left, as on Linux.
CONTROL=1 seeks in the first handle."""

from known_case import CONTROL, C_HEAD, build, compare

compare(
    build(
        C_HEAD
        + f"#define REOPENS {int(not CONTROL)}"
        + r"""
int main(void) {
  char name[16];
  mkdir("inbox", 0755);
  for (int n = 0; n < 40; ++n) { sprintf(name, "inbox/%d", n); close(creat(name, 0644)); }
  DIR* folder = opendir("inbox");
  struct dirent* entry;
  for (int n = 0; n < 20 && (entry = readdir(folder));) n += entry->d_name[0] != '.' && !unlinkat(dirfd(folder), entry->d_name, 0);
  long place = telldir(folder), left = 0;
  if (REOPENS) folder = opendir("inbox");
  for (seekdir(folder, place); (entry = readdir(folder));) left += entry->d_name[0] != '.';
  printf("%ld of the 20 files that are left\n", left);
}"""
    ),
    crashes=0,
)
