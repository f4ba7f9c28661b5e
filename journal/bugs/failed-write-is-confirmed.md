# A write that failed on a mount was confirmed

**How it showed.** On a full disk `fsync`, `close` and `syncfs` succeeded for bytes that were not in the file, if a child,
a copy of the descriptor or another thread had been told first. `filter < data > new && mv new data` destroyed the only
copy. A shell said "saved" after `echo > file` while the server was down, and a `kill` then left the file empty.

**Found by.** The review of release 0.1.0.

**Cause.** A write returns before its answer. Its error was kept for one handle and told once, to whoever asked first.
Only `close` waited for answers: `dup2`, `close_range`, `exec` and a child's exit did not.

**Fix.** `LostWrites` keeps each failure with the file and the thread that wrote, as
the design then listed. Every kind of close waits for its process's writes, and a
parent hears of an exit only after them, with status 74 for one that was lost.

An error that stays for as long as the file is open was considered and dropped: SQLite could never use a connection
again after its disk had once been full.

**Test.** `WriteBehind.NothingConfirmsOneThatWasLost`, `TheOnlyCopyOutlastsAShellsLostWrite`,
`EveryKindOfCloseWaitsForThem` and `AChildThatWasNotToldOfALostWriteFails`.

**Cost.** Each `echo >> file` of a shell now waits for its answer. That was not measured. After such a write has failed,
the next command that removes another file is refused, even if it was meant to make room. The checkpoint has new fields.

**Second reader.** Ran shell, awk and Python writers on a full disk. After a shell's lost write, a plain `rm`, `dd` and
a subshell kept the original, and `cat`, awk and Python's `close` were told. It was still destroyed by `truncate`, by a
second `rm`, after the spoiled copy had been read and removed, and while the copy was still open.

**The adapted case.** [`implicit-close-does-not-wait.py`](../../tests/check/cases/implicit-close-does-not-wait.py) wanted status 0 of a `kill` that
[now gives 1](kill-before-its-effect.md) while the server is away. Somebody who had not adapted it found it as strict: it accepts only that one
message, and its faults, waits and verdict are the same. It fails on 0.1.0 for the builtin and the child, and passes at `e9d58e8`.
