# Joining small writes on mounts

Release 0.3.0 ended this, since [each write now returns its own outcome](write-outcomes.md). The code only replays older logs.

## The problem

Each `write` on a mount was one call: two log entries, a completion record and an intent. A program that
writes line by line paid about three times what the same writes cost in `/tmp`.

## Options

| Option | Verdict |
|---|---|
| A buffer in the emulated kernel | The kernel acts only at a system call. A solver that logs a burst and then computes for an hour would leave the burst's end unwritten for that hour. |
| Join the writes that happen to wait at the gate | Which ones do depends on timing, so a replay would give other requests the same IDs. |
| **Hold one call back in the call table, until an answer on its handle** | Chosen. Answers are logged events, so a replay joins the same bytes, and they are applied while the program computes. |

Only a ninth write in flight is held back, and a wait lets it go at once. So a few writes and an `fsync`
still take one round trip.

## Numbers

Python on a four-node site in `/dev/shm`, three runs each, on a shared machine with a load of 80 to 100.
The column for `/tmp` is the cost of the system call alone, and shows how the load differed.

| µs for each | 80-byte write on a mount | the same in `/tmp` |
|---|---|---|
| Before | 180, 197, 229 | 84, 65, 65 |
| After | 99, 149, 124 | 66, 54, 61 |

## Not built

In the runs before, an `open` and `close` took 1.1 ms, a `stat` 0.22 to 0.30 ms, and a 4 KiB read 0.27 ms.

- **An `open` for reading that needs no commit.** The server must still record that the file is held, or
  another process's `unlink` would take it away. So only the log's commit would go, and an open from a
  history that was rolled back would hold the file with nobody to release it.
- **Read-ahead.** It would hide another process's answered write, which nothing on a mount does today.
  Programs that buffer already read 128 KiB at a time, because `stat` tells them to. It was [built later](early-writes.md).
