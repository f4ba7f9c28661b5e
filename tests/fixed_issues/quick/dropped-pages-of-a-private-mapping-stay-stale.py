#!/usr/bin/python3
"""After MADV_DONTNEED, a private mapping of a file shows what the file now holds, as on Linux and
in madvise(2). The file is a temporary one, and the mapping is read-only. No part is killed.
CONTROL=1 maps the file again instead."""


from process_case import CONTROL, C_HEAD, both, build, same

program = (
    build(
        C_HEAD
        + r"""
int main(int count, char **words) {
  char name[] = "/tmp/case-XXXXXX"; int file = mkstemp(name); unlink(name); write(file, "old", 4);
  char *text = mmap(0, 4096, PROT_READ, MAP_PRIVATE, file, 0); puts(text);
  pwrite(file, "new", 4, 0);
  if (atoi(words[1])) text = mmap(0, 4096, PROT_READ, MAP_PRIVATE, file, 0); else printf("madvise gave %d\n", madvise(text, 4096, MADV_DONTNEED));
  puts(text);
}""",
        "-w",
    )
    + [str(int(CONTROL))]
)
same(*both(program))
