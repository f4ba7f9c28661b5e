# A write on a mount returns its own outcome

## The problem

Up to 0.2.0 a write returned once its call had started. So its failure had to be given to some later call, and by then the program could have acted on the false success.
Patch after patch guessed who should be told and which writes should wait: those to descriptors 1 and 2, SQLite's, those of a program with a grant. Three cases still answered wrongly.

- Threads that shared a descriptor on a full disk [announced lost records](bugs/thread-is-not-told-of-its-lost-write.md).
- With no grant, output announced a record that was not yet in its file.
- One thread with a grant, but no handle open yet, journalled a record that was lost.

## Options

| Option | Verdict |
|---|---|
| More rules about which writes wait | Each of the earlier ones left a neighbour open |
| Return early, and hold the process's other outputs until the answer | It gives order but not truth. After `a = write(x); b = write(y)`, a late failure of `x` leaves `a` false in the program's memory |
| Return early only if the write cannot be refused, as with Lustre's grants | Right, and the way to win the speed back. It needs a server that can promise room, which one that shares its disk with the host cannot |
| **Each piece of a write is one call, and returns that call's outcome** | Chosen |

## What the simple version gets wrong

The first sketch kept the call in the thread's memo, as a read does, and moved the cursor when the thread saw the answer. A read can be dropped or made again, but a write cannot.

| Case | What would happen | Now |
|---|---|---|
| The writer is killed or stopped with its call out | The bytes land and the shared cursor stays, so the parent writes over them. A read could also overtake them | `PendingChanges` owns the call, and its answer moves the cursor. Later calls to that server wait for a killed thread's changes, truncations and renames too |
| Three writers share a cursor | With only a "busy" mark, blocked calls are served from the running thread on, so a waiter can be passed over again and again | Tickets, in order of arrival (`turns.h`). `TwoBusyWritersDoNotStarveAThird` fails without them |
| The source of a `sendfile` shrinks while the call is out | The next run reads nothing and returns 0, though the bytes land | A later run goes straight to the answer |
| Another thread reads the pipe of a `splice` | Both get the same bytes | They stay in the pipe until the answer, and other readers block |
| A thread waits for another to let go of a lost lock, at the head of the line | The taker, behind it, could not reach its own error for 10 s | A thread that cannot begin steps aside, and others may pass it |

Appends and writes at an offset need no turn, since the server applies each call whole. So they still share commits.
A shared mapping of a mounted file is refused, so there is no write-back to see to.

One difference from Linux remains: a parent is told of a stop at once, and not after the child's writes have ended.

## Second reader

Each of these has a test in `mounted_writes_test.cc` or `write_behind_test.cc` that failed first.

| Found | By | Fix |
|---|---|---|
| A `splice` took its bytes from the pipe as its call left. A failure reordered them, or lost them if the thread had been killed | The author | The pending write holds the pipe, and its answer takes the bytes |
| A stopped writer lost its turn. Another write came between its pieces. Worse, if its call was refused after a gap in a lock, the second try overwrote that write | Reading | A call with a ticket goes on through a stop |
| A writer that could not begin gave up its ticket, and took a new one at the back. With several in line behind a killed writer they went round for ever, on a whole core, and the image never saw its answer | The run below, in which 5 of 27 processes hung | It keeps its ticket, and steps aside |
| A write that was blocked at the conversion still returned before it failed | The author | It waits for its answer |
| An old write that was stopped midway could deadlock with a new one | Reading | The new one goes first |

What held: nine processes of six writers each, three of them `--parallel`, used a shared cursor, `O_APPEND` or `splice` on a 400 MB disk (ext4, XFS, tmpfs) that kept filling up.
A timer fired every 3 ms, with and without `SA_RESTART`. Writers were stopped, killed, or ended by an exit or an exec, and the node and the server were killed.
In five runs after the fixes, two of them under a file lock with a second server, some 57,000 writes returned. Each file held exactly the counts that they gave, in one piece each, and the cursor was at its end.
Six threads that wrote after their lock was lost got `EIO`, or waited until it was let go.

## Cost

One run each of `tools/benchmark/writes.py`, on a one-node site on ext4. **The machine's load was 24 to 60**, so these only show the shape.

| Writes a second | 0.2.0, with no grant | Now |
|---|--:|--:|
| 100 bytes | 21,837 | 653 |
| 8 KiB | 2,697 | 512 |
| 128 KiB | 755 | 368 |
| 1 MiB | 202 | 151 |
| 16 MiB | 11 | 7 |
| 100 bytes, by 16 threads with a file each | 16,618 | 2,596 |
| 100 bytes, by 16 threads that append to one file | 13,235 | 3,905 |
| 100 bytes, by 16 threads that share a cursor | 10,315 | 485 |

**`--parallel` pays most.** There a call leaves only after a checkpoint, so each write now needs one of its own. `xz` with four threads made 13.6 MB in small writes, under the same load:

| | Seconds, against 4.8 to 5.5 natively |
|---|--:|
| 0.2.0, to a mounted file | 6.5 |
| Now, to a mounted file | **55** |
| Now, through `dd bs=1M iflag=fullblock` | 13.7 |
| Now, to its standard output | 6.7 |

The outcome is known only after the call leaves, so only [an early return](early-writes.md) can let writes share a checkpoint.

## Old logs

The old code is in `files/write_behind` and `kernel/write_behind`, behind `quirk::writes_behind`. It cannot end at the conversion: a converted image may have writes in flight, and failures that it has yet to be told of.
So an image that began under 0.1.0 or 0.2.0 keeps it for life, though its new writes wait as any others do. An image that began later never makes those objects.
A write that was blocked at the conversion ends as it began, but then waits for its answer. If it fails it spoils its file, so the exit status may still be 74.
One that has been blocked since 0.1.0 does not wait, and its failure goes to the next user of its handle.

`tests/e2e/test_stored_writers.py` opens 24 processes that 0.2.0 left with such writes. Besides, 0.2.0 ran five programs of eight threads and children that mixed every kind of write, SQLite, locks and killed shells.
It was killed, in half of four runs with its storage server away, and the new build was killed twice more. None diverged, and the files that were checked were exact.

## Checks that demanded the old behaviour

- `test_a_failed_write_that_the_program_never_heard_of_is_in_its_status` wanted status 74 after a late failure. The write itself now fails.
- An upgrade was refused while a failed write was untold. Only a converted process can have one now, so the test uses a stored one.
- A check of an upgrade's watch needed the new program to print after a write to a frozen server, which is the very fault that this ends. With that write made by a second thread it passes, here and on 0.2.0.
