# Upgrading a program, and what to do when the new one fails

The design says that an upgrade is one log record, written once outstanding calls have settled. That left
three questions.

## A new program that fails at once

With `--batch 100`, a missing library or a mistyped argument would end 100 processes before the command
could stop.

| Option | Why not, or why |
|---|---|
| Leave them exited, and stop | Loses a batch of processes to a typo. |
| Start the old program afresh | This was my first plan, as it needs no kept image: a program at its point has said that its heap may go. But it said that of its *successor*. A first release that counts from 0 would pay everything again. `tests/programs/relay.cc` is such a program. |
| Try the new program first, with its gate shut, then upgrade for real | Runs both at once, and the trial sees other journals than the real start would. |
| Keep the old process dormant at its checkpoint until the new one changes something | Chosen. It costs one ordinary checkpoint, and going back is an ordinary resume. |

Going back is right only while nothing lasting has left the new process. So the old one's end is logged before
the new one's first change, in the same log, and no crash can keep the change and lose the end. A failure after
that stays a failure. Opening a queue and taking a job count as no change, since the process's end undoes a take.
Otherwise the planner, which does both first, could never have gone back.

The old process's leases must stay while it might return, and be gone before the new one asks for them. Its
farewell and the new program's first write are let go by the same commit, and the farewell needs a confirmation
too, so it would lose that race. The new process's gate therefore stays shut until the farewell is answered, or for 1 s.

## How a program learns of it

It does not. The point is a system call that returns 0, and the node simply does not run the program on. So nothing
is logged, a replay is unchanged, and a withdrawn upgrade leaves no trace. A logged answer would have cost an entry
at every point. Programs that must get ready ask `upgrade_wanted()`, which is logged. The lab's planner needed that,
since its load is open and never settles by itself.

A parallel process has no such moment, as its other threads keep the kernel running. Its call blocks, which is
allowed because it is never replayed.

## An idle worker never reaches its point

The loop in the interface waits in `take` for ever on an empty queue. Cancelling the take would show the old program an
error if it came back. Instead a program that has changed nothing since its point, and waits for a take, counts
as still there. The take stays outstanding: it is sent again if the old program returns, and the farewell
requeues any message that it got.

## Batches

Strict batches would wait for the slowest of each hundred, and a job can take hours. The command keeps at most
`--batch` under way instead. It holds no state: a repeat asks each node, which compares specs.

## Retention

Cutting output needs a boundary between writes, and cutting by age needs times. Marks taken at each checkpoint or
tick miss a program that writes 100 MB between two of them. One mark for each write is unbounded, and sits in
every base. So marks are made at each append and thinned geometrically: under 64 for 100,000 appends, at the price
of keeping up to 1.5 times what was asked.

A cut frees room under `--disk`, and so decides whether a later write fails. It had to be a logged event.

## Formats

Going through every reader found these:

- A node that could not read its log's headers took the store for damaged, had it refilled, and later removed the
  old files and their blobs. A newer release that changed the framing or the file names would have looked just so. So would a
  newer header behind one damaged file. Each part's folder now has a mark that is checked before anything is opened.
- A newer cache of names was rebuilt, and so overwritten.
- A process with no checkpoint yet had no emulation version anywhere, so a newer log would have been replayed.
- An older ledger or queue server checked its own tables only after it had taken over the database. It refused
  to start, but had already fenced the newer server that was serving.
- `perdure logs` would have retried a blob of another format for ever.

## Skipping a process that has the program already

At first a process was skipped if its executable, arguments, variables and bundles would stay the same. A script on a mount
then kept running its old code while the command reported success. The next rule skipped none whose arguments looked like a
file, and missed `python3 -c 'import app'` and any wrapper. To be exact, a node would have to keep a stamp of every file that a
process has ever read. A restart at an upgrade point is harmless, so now none is skipped unless `--skip-same` asks for it.
