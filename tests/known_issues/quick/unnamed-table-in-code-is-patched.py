#!/usr/bin/python3
"""On a host that cannot trap `cpuid`, a stripped program has a table among its code, with bytes
that decode as that instruction. Right: it reads them unchanged. CONTROL=1 keeps its symbols."""

from pathlib import Path

from known_case import CONTROL, build, finish, launch, need, start, verdict

ROOT = Path(__file__).resolve().parents[3]
LESSER_HOST = [ROOT / "tools/confined", ROOT / "tests/guest/lesser_host.json"]
READER = """#include <stdio.h>
__attribute__((section(".text.table")))
const unsigned char table[1024] = {[0 ... 1023] = 0x90, [510] = 0x31, 0xc0, 0x0f, 0xa2};
int main(void) { printf("%x", ((const volatile unsigned char*)table)[512]); }
"""
need(launch("up", under=LESSER_HOST).wait() == 0, "the site did not start")
start("reader", build(READER, *([] if CONTROL else ["-s"])))
byte = finish("reader")
verdict(byte == "f", f"its table has {byte} for f")
