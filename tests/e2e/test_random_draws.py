"""What rdrand gave is replayed, wherever its code came from. A mount's file is copied if it is
small, and otherwise mapped from a snapshot."""

import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import Site

DRAW = """
#include <immintrin.h>
const char tables[TABLE_BYTES] = {1};
unsigned long long draw(void) {
  unsigned long long number;
  while (!_rdrand64_step(&number)) continue;
  return number;
}
"""
MAIN = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char** words) {
#ifdef LOADS
  unsigned long long (*draw)(void) = dlsym(dlopen(words[1], RTLD_NOW), "draw");
#else
  if (!__builtin_cpu_supports("sse2")) return 1;
#endif
  const unsigned long long number = draw();
  dprintf(1, "%llx\n", number);
  while (access("/m/go", F_OK) != 0) usleep(20000);
  dprintf(1, "%llx\n", number);
}
"""


def compile_to(target: Path, source: str, *flags: str, table_bytes: int = 100_000) -> Path:
    target.parent.mkdir(exist_ok=True)
    subprocess.run(["cc", "-O1", "-mrdrnd", f"-DTABLE_BYTES={table_bytes}", *flags, "-xc", "-",
                    "-o", target], input=source, text=True, check=True)
    return target


def place(site: Site, file: Path, where: str) -> tuple[list[object], object]:
    """The options of `run`, and the path by which the program finds that file."""
    if where == "mount":
        shutil.copy(file, site.dir / "storage-0/files")
        return [], f"/m/{file.name}"
    (file.parent / "README").write_text("It is first in the bundle.\n" * 500)
    return ["--bundle", file.parent] if where == "bundle" else [], file


def check_replay(site: Site, options: list[object], *command: object) -> None:
    site.run("run", "--detach", "--name", "p", "--mount", "/m=storage-0", "--checkpoint-every",
             3600, *options, "--", *command)
    site.wait_for_lines("p", 1)
    site.kill("node-0")
    (site.dir / "storage-0/files/go").touch()
    site.run("up")
    site.run("wait", "p")

    first, second = site.run("logs", "p").stdout.split()
    assert first == second


@pytest.mark.parametrize("where, flags, table_bytes", [
    ("bundle", [], 1), ("bundle", ["-Wl,-z,noseparate-code"], 100_000), ("mount", [], 100_000),
    ("mount", ["-fuse-ld=gold"], 2_000_000)])
def test_a_librarys_draw_is_replayed(lone: Site, where: str, flags: list[str],
                                     table_bytes: int) -> None:
    library = compile_to(lone.work / "code/libdraw.so", DRAW, "-shared", "-fPIC", *flags,
                         table_bytes=table_bytes)
    options, path = place(lone, library, where)

    check_replay(lone, options, compile_to(lone.work / "main", MAIN, "-DLOADS"), path)


@pytest.mark.parametrize("where, flags", [
    ("upload", ["-static"]), ("upload", ["-static-pie"]), ("upload", []), ("bundle", []),
    ("mount", ["-static"])])
def test_a_programs_draw_is_replayed_though_it_has_a_cpuid(lone: Site, where: str,
                                                           flags: list[str]) -> None:
    program = compile_to(lone.work / "code/draw", DRAW + MAIN, *flags, table_bytes=2_000_000)
    options, path = place(lone, program, where)

    check_replay(lone, options, *([] if where == "upload" else ["/usr/bin/env"]), path)


def test_one_copied_programs_draws_are_not_patched_into_the_next(lone: Site) -> None:
    start = "int main(void) { asm volatile(CODE : : : \"eax\", \"cc\"); return 0; }"
    for name, code in ("draws", "rdrand %%eax"), ("idles", "nop; nop; nop"):
        place(lone, compile_to(lone.work / name, start, f'-DCODE="{code}"'), "mount")

    lone.run("run", "--mount", "/m=storage-0", "--", "/bin/sh", "-c", "/m/draws && /m/idles")
