"""Builds the two stand-ins for a faulty disk. The first lines of each source say how to use it."""

import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent


def build_cache_disk(program: str) -> None:
    source = HERE / "cache_disk.cc.in"
    subprocess.run(["g++", "-std=c++20", "-O1", "-w", "-xc++", source, "-o", program], check=True)


def build_failing_calls(library: str) -> None:
    source = HERE / "failing_calls.c.in"
    subprocess.run(["cc", "-O1", "-w", "-shared", "-fPIC", "-xc", source, "-o", library], check=True)
