#!/usr/bin/python3
"""`rdrand` in a small shared library with no `cpuid` gives the same values in a replay, wherever
the library comes from. Here it is in a bundle, beside two other files. The site is killed once, and
the program must end well. PLACE=mount puts the library on a mount. CONTROL=1 loads the same file
from the host."""

import os
import shutil

from process_case import (
    CONTROL,
    C_HEAD,
    FILES,
    MOUNT,
    TMP,
    build,
    crash,
    finish,
    give_up,
    logs,
    small_site,
    start,
    stdout,
    until,
    verdict,
)

if " rdrand" not in open("/proc/cpuinfo").read():
    give_up("this CPU has no rdrand")
os.mkdir(TMP + "/solver", 0o755)
library = TMP + "/solver/libseed.so"
for name in ("README", "zones.csv"):
    open(f"{TMP}/solver/{name}", "w").write("text\n" * 2000)
os.rename(
    build(
        """#include <immintrin.h>
const char tables[100000] = {1};
unsigned long long seed(void) { unsigned long long value; while (!_rdrand64_step(&value)) {} return value; }""",
        "-shared",
        "-fPIC",
        "-mrdrnd",
    )[0],
    library,
)
program = build(
    C_HEAD
    + r"""
#include <dlfcn.h>
int main(int count, char **words) {
  void *library = dlopen(words[1], RTLD_NOW);
  if (!library) return puts(dlerror()), 2;
  unsigned long long (*seed)(void) = dlsym(library, "seed");
  for (int round = 0; round < 100; round++) { printf("tour %llx\n", seed()); fflush(stdout); usleep(100000); }
  puts("done");
}"""
)
small_site()
options = [] if CONTROL else ["--bundle", TMP + "/solver"]
if os.environ.get("PLACE") == "mount" and not CONTROL:
    shutil.copy(library, FILES)
    library, options = "/m/libseed.so", MOUNT
start("case", program + [library], *options)
if not until(lambda: stdout("case").count("tour") >= 30):
    give_up("it does not run: " + logs("case"))
crash()
text = finish("case")
verdict(text.endswith("done"), text.splitlines()[-1])
