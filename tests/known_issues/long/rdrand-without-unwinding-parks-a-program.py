#!/usr/bin/python3
"""A program draws with rdrand in an assembly function that has no unwinding entry, and its node
crashes. Right: it goes on, and prints the same number again. CONTROL=1 gives the function an
entry."""

from known_case import (
    C_HEAD,
    CONTROL,
    MOUNT,
    ONLY_STORAGE,
    build,
    crash,
    ended,
    perdure,
    put,
    reach,
    start,
    verdict,
)

BODY = "1: rdrand %rax; jnc 1b; ret"
DRAW = f".cfi_startproc; {BODY}; .cfi_endproc" if CONTROL else BODY
SOURCE = rf"""
asm(".text; draw: {DRAW}");
unsigned long draw(void);
int main(void) {{
  const unsigned long number = draw();
  printf("%lx\n", number);
  hold();
  printf("%lx\n", number);
}}
"""
perdure("up", *ONLY_STORAGE)
start("drawer", build(C_HEAD + SOURCE), *MOUNT, "--checkpoint-every", 600)
reach("drawer")
crash("node-0")
put("go")
lines = ended("drawer").split(" | ")
verdict(len(lines) == 2 and lines[0] == lines[1], f"it printed {lines}")
