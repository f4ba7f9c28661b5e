#!/usr/bin/python3
"""design/kernel.md: "`MAP_NORESERVE` is always granted." A program reserves 8 GiB with it and
PROT_NONE, as allocators and virtual machines do, makes the range writable, grows it, and touches
one page. Its `--memory` is 256 MiB. No part is killed. CONTROL=1 maps the whole range writable at
once."""


from process_case import CONTROL, C_HEAD, both, build, same

program = (
    build(
        C_HEAD
        + r"""
int main(int count, char **words) {
  size_t size = 8ul << 30; int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  if (atoi(words[1])) return printf("mmap: %s\n", mmap(0, 2 * size, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED ? strerror(errno) : "ok"), 0;
  printf("mprotect: %s\n", mprotect(mmap(0, size, PROT_NONE, flags, -1, 0), size, PROT_READ | PROT_WRITE) ? strerror(errno) : "ok");
  printf("mremap: %s\n", mremap(mmap(0, 4096, PROT_READ | PROT_WRITE, flags, -1, 0), 4096, size, MREMAP_MAYMOVE) == MAP_FAILED ? strerror(errno) : "ok");
}""",
        "-w",
    )
    + [str(int(CONTROL))]
)
same(*both(program, "--memory", "256MiB"))
