# How file calls block, and how many calls a path costs

## Problem

A checkpoint may fall while a system call waits for a server, so the wait must be saveable. And every
answer is a log entry, so the number of calls for each `open` sets the cost of starting a program.

## Waiting

| Option | Verdict |
|---|---|
| Coroutines or a thread for each call | The plainest code, but a frame cannot be saved, and would tie images to one binary. |
| A saved state machine for each system call | About eighty calls, each with its own states and messages. |
| Run again from the top, with a memo of calls | Chosen. Handlers read as straight code, and one message saves them all. |

Neither of the first two was built. The third has a trap: the first sketch keyed the memo only by the
operation. If another thread changes the working folder between two runs of `mkdir("new")`, the second
run makes a different operation, and the folder is made twice. So the memo also keeps the resolved
path, the umask, and the file behind each descriptor, and a call on a mount's root is keyed by the
mount rather than by a handle that another thread may replace.

## Paths

Looking up one name at a time, as Linux does, costs a call for each name. A cache would save most of
them, but then processes that share a server would see stale files. Instead a file system gets the whole
path, and answers with the first link only if there is one. The host follows links itself, since on
Debian nearly every library lies behind one or two (`/lib`, then `libfoo.so.1`).

## Checking it

The same random calls run on Linux and on us, with a save and restore at every step, and with answers
shuffled across handles. Its first run found one fault: `RENAME_EXCHANGE` with a final slash on the
target asked that the source be a folder. After the fix, 1,500 seeds of 300 calls passed on both
private and mounted files. The suite keeps 40.
