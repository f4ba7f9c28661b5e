"""`ledger entries` prints a long ledger as it reads it."""

import os
import subprocess

from conftest import BUILD, PERDURE

PAY = """
import perdure, sys
ledger = perdure.Ledger.open("ledger-0")
for _ in range(int(sys.argv[1])):
    for call in [ledger.start_transfer("a", "b", 1) for _ in range(1000)]:
        call.wait()
"""


def pay(site, thousands):
    site.run("run", "--grant", "ledger-0", "-e", f"PYTHONPATH={BUILD / 'python'}", "--",
             "/usr/bin/python3", "-c", PAY, thousands)


def test_entries_are_listed_in_order_and_take_no_more_memory_for_being_many(lone):
    def peak_kib(*options):
        return int(subprocess.run(
            ["/usr/bin/python3", "-c",
             "import resource, subprocess, sys\n"
             "subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)\n"
             "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)",
             PERDURE, "ledger", "entries", "--dir", lone.dir, *options],
            env=os.environ | {"ASAN_OPTIONS": "quarantine_size_mb=1"},
            check=True, capture_output=True).stdout)

    lone.run("ledger", "open", "a", 100000)
    lone.run("ledger", "open", "b")
    pay(lone, 3)
    lone.run("ledger", "open", "late", 7)
    few = peak_kib()
    pay(lone, 27)

    assert max(peak_kib(), peak_kib("--json")) < few + 10000
    entries = lone.json("ledger", "entries")["entries"]
    assert [entry["id"] for entry in entries] == [None, *range(1, 3001), None, *range(3001, 30001)]
