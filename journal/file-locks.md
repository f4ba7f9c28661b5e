# File locks as leases

## The problem

Locks on mounts failed with `ENOLCK`, so the sqlite3 shell could not open a mounted database. Three
needs pull against each other. A dead holder must not block others for ever. A holder that is resumed
after any delay must not act under a lock that another has taken. And an ordinary crash must not fail a
program that is alone with its file, or durability would make SQLite less reliable than it was.

## What ends a lock

| Option | Verdict |
|---|---|
| The kit's lease as it was: it ends at its term | A lone holder that is paused or down for a term gets `EIO`. A long term only trades that against waiters. |
| No term: a lock lasts until its process ends | [Now the default](locks-have-no-term.md). Simple and safe, since a durable process always comes back. But a parked process would block everyone until an operator came. |
| Take the lock again after the resume, if it is free | Wrong. Another process may have held it and changed the file in between. |
| **Lapse at the term, revoke only on a conflict** | Chosen. It is NFSv4's "courteous server". |

`F_GETLK` revokes too. SQLite uses it to decide that a journal is hot, so saying "free" of a lock whose
holder could still come back would not be harmless.

## What carries the token

My first plan was a token for each lock, carried by I/O on that descriptor. Walking through SQLite's
commit showed that this gives wrong answers. Writer A loses its lock just before it unlinks its journal.
B rolls A back, and starts a journal of its own. A resumes, unlinks *B's* journal by its path, and
reports a commit. No descriptor of the database is involved. `flock FILE COMMAND` has the same shape.

So a process has one lease for each server, and every call there carries its token while any lock is
held. The price is that a loss also fails the I/O of children that never locked anything.

## Waiting

A waiting write on the file's handle would hold up every later call on it, including the unlock by a
child that shares it. A signal would also have to race a cancel against the grant. A wait is therefore a
read under a handle number of its own, which takes nothing, followed by another try. It gives up
fairness, which POSIX does not promise.

## Renewing

A renewal through the call table would cost two log entries each time, and a process that has new
entries takes checkpoints. The node sends it on a session of its own instead, as a call with no handle
and no completion record. The server's fence by ballot still refuses a replaced node.
