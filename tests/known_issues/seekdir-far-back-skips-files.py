#!/usr/bin/env python3
"""A program notes a place in a folder, removes the file before it, reads 20,000 entries on, and
goes back with `seekdir`. It must find the same entry there. CONTROL=1 has 2,000 entries."""
import os

from case import C_HEAD, build, finish, perdure, start, verdict

READER = r"""
int main(int count, char** words) {
  char name[300];
  if (mkdir("/dev/shm/spool", 0777) || chdir("/dev/shm/spool")) return 1;
  for (int i = 0; i < atoi(words[1]); ++i) sprintf(name, "%d", i), close(creat(name, 0666));
  DIR* spool = opendir(".");
  while (unlink(readdir(spool)->d_name)) continue;
  long place = telldir(spool);
  strcpy(name, readdir(spool)->d_name);
  while (readdir(spool)) continue;
  seekdir(spool, place);
  puts(strcmp(name, readdir(spool)->d_name) ? "another entry" : "the same entry");
}
"""

perdure("up")
start("reader", [*build(C_HEAD + READER), 2000 if os.environ.get("CONTROL") else 20000])
ending = finish("reader")
verdict(ending == "the same entry", ending)
