#!/usr/bin/python3
"""A process with fewer than the documented 32,000 regions must come back whole from its
checkpoint. The program has 24,000 small mappings, and has written to the middle page of each. The
site is stopped with `down`, and started again. It needs Linux's default vm.max_map_count of
65530. CONTROL=1 has it write to every page."""

from replay_common import (
    CONTROL,
    C_HEAD,
    FILES,
    MOUNT,
    TMP,
    await_word,
    build,
    finish,
    give_up,
    native,
    output,
    perdure,
    same,
    small_site,
    start,
)

if int(open("/proc/sys/vm/max_map_count").read()) > 70000:
    give_up("vm.max_map_count is not Linux's default")
program = (
    build(
        C_HEAD
        + r"""
enum { count = 24000, size = 3 * 4096 };
static long *tables[count];
int main(int words, char **unused) {
  for (long i = 0; i < count; i++) {
    tables[i] = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (tables[i] == MAP_FAILED) return 2;
    tables[i][512] = i + 1;
    if (words > 1) tables[i][0] = tables[i][1024] = 1;
    if (i % 2 && mprotect(tables[i], size, PROT_READ)) return 2;
  }
  hold();
  long sum = 0;
  for (long i = 0; i < count; i++) sum += tables[i][512];
  printf("sum %ld\n", sum);
}"""
    )
    + ["all"] * CONTROL
)
own = native(program)
open(TMP + "/native/go", "w").close()
expected = output(own)
small_site()
start("case", program, *MOUNT)
await_word("case")
perdure("down")
perdure("up")
open(FILES + "/go", "w").close()
same(expected, finish("case", 100))
