#!/usr/bin/env python3
"""A program generates code that takes a number from `rdrand`, and prints that. It must go on
after a crash. CONTROL=1 runs it with --parallel, which replays nothing."""
import os

from case import C_HEAD, FILES, MOUNT, build, crash, finish, perdure, ready, start, verdict

DRAWER = r"""
#include <string.h>
#include <sys/mman.h>
int main(void) {
  void* page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANON, -1, 0);
  unsigned (*draw)(void) = memcpy(page, "\x0f\xc7\xf0\x73\xfb\xc3", 6);
  printf("%x\n", draw());
  hold();
}
"""

perdure("up")
options = ["--parallel"] if os.environ.get("CONTROL") else []
drawer = build(C_HEAD + DRAWER)
start("drawer", drawer, *MOUNT, "--checkpoint-every", 3600, *options)
ready("drawer")
crash()
open(FILES + "/go", "w").close()
ending = finish("drawer")
verdict(ending.split()[1:] == ["ready"], ending)
