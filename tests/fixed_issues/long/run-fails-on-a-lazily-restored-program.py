#!/usr/bin/python3
"""`run --count` starts every process, also when others that run the same program have just been
resumed. Here eight workers of a program of 20 MiB come back from `down` and `up`, and then 15,000
more are started. The nodes have memory for only a few at a time, so the rest just wait. The
program's file never changes. CONTROL=1 leaves the restart out."""


from process_case import (
    CONTROL,
    C_HEAD,
    TMP,
    await_word,
    build,
    give_up,
    perdure,
    processes,
    racks,
    start,
    until,
    verdict,
)

program = build(
    C_HEAD
    + r"""
const char map_of_roads[20 << 20] = {1};
int main() { char *heap = malloc(40 << 20); memset(heap, map_of_roads[getpid() % 2] + 1, 40 << 20); puts("ready"); fflush(stdout); pause(); return *heap; }"""
)
racks(4, 300)
start("old", program, "--count", 8)
for number in range(8):
    await_word(f"old-{number}")
if not CONTROL:
    perdure("down")
    perdure("up")
if not until(lambda: [p["state"] for p in processes()] == ["running"] * 8):
    give_up("the first workers do not run")
done = perdure("run", "--detach", "--name", "new", "--count", 15000, "--", *program, check=False)
started = sum(p["name"].startswith("new") for p in processes())
verdict(
    done.returncode == 0 and started == 15000,
    f"run gave {done.returncode}, and made {started} of 15000: {done.stderr[:300].replace(TMP, '')}",
)
