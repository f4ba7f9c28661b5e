"""What the stored site of interrupted writers holds."""

import itertools

from conftest import ROOT

ARCHIVE = ROOT / "tests/stored_sites/writers/0.2.0.tar.xz"
LETTERS = "abcdefghijklmnopqrstuvwxyz"
# For each way of writer.c whose writes succeed: what the program then has in its two files.
STORED = {"unanswered": (LETTERS + "!", "one two"), "child": (LETTERS + "!", "one two"),
          "copy": ("copied!", "two")}
# Each runs with a grant and with none. At the crash its writes were in the log, or in a checkpoint.
NAMES = ["-".join(parts) for parts in itertools.product(
    [*STORED, "failed", "doomed", "unchecked"], ["grant", "plain"], ["logged", "saved"])]
# It has not been told of a failed write, and passes upgrade points once it gets SIGUSR1.
UPGRADABLE = "upgradable"
