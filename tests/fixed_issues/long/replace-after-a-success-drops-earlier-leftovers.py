#!/usr/bin/python3
"""`run --replace` gives 1 rather than drop the temporary files of a process's earlier runs, unless
it has `--drop-leftovers`. A first run fails and leaves a file. `perdure restart` runs it again, and
it succeeds and leaves nothing. Then it is replaced. The first run's file must still be there. No
part is killed. CONTROL=1 lets the second run fail too."""


from process_case import CONTROL, PYTHON, finish, give_up, perdure, racks, start, verdict

SOURCE = """
import os, sys, tempfile
journal = os.open("/perdure/journal/runs", os.O_RDWR | os.O_CREAT | os.O_APPEND)
if os.fstat(journal).st_size: sys.exit(int(sys.argv[1]))
os.write(journal, b"ran")
os.write(tempfile.mkstemp()[0], b"the first run's result")
sys.exit(1)
"""
racks(4)
start("case", [PYTHON, "-c", SOURCE, str(int(CONTROL))])
finish("case")
perdure("restart", "case")
finish("case")


def is_kept():
    return "the first run's result" in perdure("leftovers", "case", check=False).stdout


if not is_kept():
    give_up("the file is not kept before the replacement")
done = perdure("run", "-d", "--replace", "--name", "case", "--", "/bin/false", check=False)
finish("case")
verdict(
    is_kept(),
    f"run --replace gave {done.returncode} {done.stderr.strip()!r}, and the file is {'kept' if is_kept() else 'gone'}",
)
