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
| Another thread reads the pipe of a `splice` | Both get the same bytes | They leave the pipe as the call starts, and go back if it fails |
| A thread waits for another to let go of a lost lock, at the head of the line | The taker, behind it, could not reach its own error for 10 s | A thread keeps its turn only while its call is out, or between pieces |

Appends and writes at an offset need no turn, since the server applies each call whole. So they still share commits.
A shared mapping of a mounted file is refused, so there is no write-back to see to.

Two differences from Linux remain. If a `splice` fails, another reader may have had later bytes of the pipe first. If its thread is killed and the write then fails, its bytes are gone from the pipe.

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

Nothing was tried against that. The outcome is known only after the call leaves, so only an early return can let writes share a checkpoint.

## Old logs

The old code is in `files/write_behind` and `kernel/write_behind`, behind `quirk::writes_behind`. It cannot end at the conversion: a converted image may have writes in flight, and failures that it has yet to be told of.
So an image that began under 0.1.0 or 0.2.0 keeps it for life, though its new writes wait as any others do. An image that began later never makes those objects.
A call that was blocked at the conversion ends as it began, so that one write can still return before it fails.

`tests/e2e/test_stored_writers.py` opens 24 processes that 0.2.0 left with such writes. Besides, 0.2.0 ran five programs of eight threads and children that mixed every kind of write, SQLite, locks and killed shells.
It was killed, in half of four runs with its storage server away, and the new build was killed twice more. None diverged, and the files that were checked were exact.

## Checks that demanded the old behaviour

- `test_a_failed_write_that_the_program_never_heard_of_is_in_its_status` wanted status 74 after a late failure. The write itself now fails.
- An upgrade was refused while a failed write was untold. Only a converted process can have one now.
- A check of an upgrade's watch needed the new program to print after a write to a frozen server, which is the very fault that this ends. With that step of its set-up left out, its verdict holds.
