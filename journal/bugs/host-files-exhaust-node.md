# One program's host files used up its node

**How it showed.** On a node with 1,024 descriptors, a program opened 1,500 small host files, and its neighbour was parked
with "Too many open files". Another, under `--memory 64M`, opened six files of 200 MiB, and its node held 1,216 MiB.

**Found by.** The review of release 0.1.0.

**Cause.** Each opened host file is a memfd in the node, and nothing counted them. One stayed until the next checkpoint
even if it was closed, and the node kept 1,024 recent ones whatever its limit.

**Fix.** `PinQuota`. A process's host files may come to `--memory` and 256 MiB. Pins have half of the node's descriptors,
and a process may hold as many as are left of those, or 64. An `open` past either limit first takes a checkpoint, which
drops the closed files. Only if the rest still leave no room does it fail, with `ENOMEM` or `ENFILE` and a report. A file
that is too large is hashed but not copied, in case the process has it already.

**Test.** `tests/e2e/test_host_files.py`. In the two scripts the neighbour saw no error, and the node held 212 MiB.

**Cost.** A program that reads through many host files takes a checkpoint each time that they fill its quota, and each
refusal costs one. The files have an allowance of their own, so a process may cost its node twice `--memory`. A restore is
never refused, and a node that took over many such processes [ran short](host-files-starve-neighbours.md).

**Failed attempts.** None.

**Second reader.** On a node with 1,024 descriptors, read 1,500 files in a row, in parallel and through five crashes, and 400
MiB under `--memory 64M`. The answers were right, and Python and `g++` ran. One file of 400 MiB is refused under that limit,
even to `head`. Found that files which idle neighbours have closed still count until their own checkpoints: with
`--checkpoint-every 600`, four of them left a fifth only 64.
