# A lock's holder is checked by what it has seen

## The problem

A storage server holds each lock on the real file, and those locks die with it. In the gap until its next start a program of the host can take one, do its work and let go.
Release 0.2.0 judged that by file times, and only when the holder overwrote a file. Each report got its own patch: a survey at a clean stop, a table of the folders on callers' ways,
digests for a copied root, a robust futex to stamp the time of the server's death. About fifteen notes in `bugs/` are such patches, and seven scripts still failed.

| Kind | Scripts |
|---|---|
| Wrong answers | The holder appended the same invoice number as the host. It copied a count before overwriting it, which passed for having seen it. Both claimed one job. The count was on another server. A move hid a swapped folder |
| False errors | A kill or a power cut gave the holder's own file a time that looked foreign (three scripts). A folder was renamed and renamed back. A busy folder looked swapped to the holder of a host file's lock |

The cause is one. A time says that somebody wrote, and not who or what. And the harm is done by a stale read, which an overwrite only sometimes follows.

## Options

| Option | Verdict |
|---|---|
| Revoke every lock at every start | Sound and trivial. But every crash would fail every holder, so SQLite would be less reliable than without Perdure |
| A helper process that keeps the locks | It does not outlive a reboot, and a kill of the whole site takes it too |
| More evidence from times | That was 0.2.0 |
| **Validate the holder's read set**, as optimistic concurrency control does | Chosen. It needs no clock, and a copy of the root is no special case |

Only the last was built. All the scripts exit with 0.

## Choices within it

**Before the redo, not after.** My first plan checked after the redo, where the files are simple. But a revoked holder's unanswered write must not be made. So each fact keeps the versions that unfinished edits may give it, and a start accepts any of them.
Changes of names need no versions: the start tries the path that a logged rename would have moved a sight to.

**Look again, and do not predict.** An edit may fail, be cut short or land elsewhere. So a predicted version lasts only until its intent leaves the log, and the file is then read again. That also kept this code apart from the rewrite of the editor.

**Keyed by path.** Identities do not survive a copy, and a swapped folder keeps its files' own. Only a locked file is followed as an object, with every path that it has had.

**A power cut can take back what the host wrote.** `echo 5 >count` is not synced. A holder reads it, the power fails, and the file is empty, which is a true change. So a first sight syncs a file or folder that changed in the last ten minutes.
Comparing times of change instead would have let the holder go on with half of its view gone.

**One guard by times stays.** It refuses a blind overwrite of a file whose time of modification is in a gap. Read sets do not need it, but a holder may have learnt its value from a ledger, and holders from 0.2.0 have no read set.
It exempts the files of logged intents, which were the source of all its false errors.

**Appends see nothing.** At first an append counted as a sight of the size and the last block. The outside check then failed a daemon that held a lock and only appended to a log, as the host did too. 0.2.0 had passed that.
Such a file may now grow. The server is not told of `O_APPEND`, so the `fstat` of any write-only file counts as part of that, until its holder reads it or writes at an offset.

**Other servers.** The second server cannot know whether the lock was really held when a sight changed, and refusing every change would fail holders that poll for a flag. So it notes when each change came, and the lock's server names its gaps.
I first meant the lock's server to park the holder's calls until the check was done. A parked call also holds up its process's end, so a killed holder would have kept its lock for good. It refuses the change instead, and the image makes it again.
Changes by other durable processes are not noted, since none can have the lock in a gap.

A change elsewhere used to go ahead while the lease was fresh. The holder then wrote to the second server for up to a term after the first had revoked it. Now each one asks.

**Shared locks on host files** keep their guard, since a reader has no server to record for it. The image lists its queries, and repeats them only to settle a doubt: a folder that may have been swapped, a status from the gap, or a missing file.

## What a run under faults found

Eight processes added to four counts under locks: in SQLite, in place, by a rename, and on a second server. The first server was killed, or its disk's power cut, 60 to 200 times a run.
With no other program, 60 kills and 60 power cuts gave no error and no wrong count. Then the host added one to each count in every gap, which is the worst case, since it writes the very bytes that the holder was about to.

| Lost updates | Cause | Now |
|---|---|---|
| by a rename, 2 in about 1,300 kills | The holder was revoked, but the start took the host's equal rename for its own, and answered with success | A revoked holder's unanswered change fails, unless its landing was noted |
| in place, 3 in 450 kills with three counts | The kill fell after the batch was marked as begun, and before the write | A holder's write is noted just before its system call. New bytes with a time over 5 ms later are another's. This is the one use of a clock in the check |
| on the second server, 1 in about 860 kills | By reading, a write that had been confirmed before the kill landed after the host's | That server now [borrows the lock](lending-locks.md) |

My first count of the second kind showed nothing, since writes that had landed and then failed their `fsync` hid the shortfall. Logging each value showed it.
After both fixes, 900 kills with the host lost none of the first two kinds, and 300 without it gave no error.

With no other program, 480 power cuts of a server that was stopped first gave no error. In 100 where it ran on for some milliseconds without its disk, two calls got `EIO`, and no count was wrong. Those were not traced; the server probably answered them from the dead disk.

## Costs

Not timed on a quiet machine. Without locks there are none. Under a lock:

- Each first sight is a commit of the server, and each read of the first 16 MiB of a file is read again and hashed.
- Each change on another server, or through the client library, first makes a round trip to the lock's server.
- A start reads what was seen, twice: at most 256 MiB and 32,768 paths for each holder.

## Checks

`tests/storage/sights_test.cc` tries 22 changes by the host after a kill, a clean stop and a move, and kills or cuts the power under a holder that makes random calls. `models/lock_gaps.pml` has the rules between two servers.

## A second reading

It found three wrong answers, each of which `tests/storage/unfinished_start_test.cc` showed before its fix.

- A start revoked a holder, marked its write as tried along with the others, and died before its commit. The next start took the host's equal write for the holder's, so an update was lost.
- An edit that had waited for its disk was made before the holder's sights on that disk were checked.
- Such an edit was made even for a holder that an earlier start had revoked.

The losers were known only in memory. They now go to the file `losers` before any mark is changed, and count while the log has a change from that time. Committing them first would have split a start into two transactions, which the kit cannot do.
Two narrower cases were seen by reading, and are limits in the manual: a long file whose edit the server dies inside, and a change on one disk while another is missing.

What held: in 149 outages, by kills and power cuts, the host wrote a row to each of two SQLite databases that durable writers were using. Those got errors, and no committed row of either side was lost or doubled.

## Long files

Past 16 MiB a file's time stood for its bytes. An edit that the server dies inside leaves that time unknown, so the host's change there went unnoticed.

| Option | Verdict |
|---|---|
| Revoke the holder whenever that happens | A plain crash would fail any long SQLite transaction |
| Compare the time with [the server's death](time-of-death.md) | Done too, for all files. But `cp -p` or a clock that is set back defeats it |
| No limit on the hashes of blocks | A row for each 4 KiB, all read again at each start and, while the file changes, once a second |
| Hash the rest at the first edit | The server no longer knows what was read, and a 10 GiB file would stall it in each transaction |
| **A mask and one hash for each 256 KiB, checked only where the time says nothing** | Chosen |

A power cut keeps any subset of a write's blocks, so one hash cannot cover them. A block leaves its extent while an edit of it is unfinished, and has an old and a new hash as in a short file.

It costs a commit for each first read past 16 MiB, as below that. A start after a death inside an edit reads all that the holder has seen of that file.
