# How a process is laid out in its shard's log

## The problem

A shard's log must be trimmed within seconds, or a restart reads too much of it. But it also holds things
that live for ever: journals, output, exit records, and the last checkpoint of a process that sleeps for
a week. These options were weighed on paper. None but the chosen one was built.

## Options

1. **Every replica applies the records** to a table of processes, and snapshots that table. Followers then
   parse all records, four times the work, and the store needs a second kind of state transfer.
2. **One snapshot of the shard**, written by the owner. The store stays ignorant, but a shard with
   thousands of finished processes rewrites all of them at each trim, in one record of unbounded size.
3. **One self-contained base for each process**, and the trim point is the oldest base. What is idle is
   copied forward. A blob lives while a retained record names it, so there is no separate collector.

We chose 3. Batches are numbered for each process, which makes copying forward safe at any crash: a
batch may stand twice, and the reader keeps one.

## Journals and output

They are entries, like inputs. That gives "each byte once" with no offsets to compare: a replay consumes
the entry instead of writing it again, and checks its hash on the way. At a checkpoint a tail over 4 KiB
moves into a blob, merged with its smaller neighbours, so a base names a number of chunks that follows
the stream's size, not its age. Standard output and error share one framed stream, because two
streams lose their order under `2>&1`.

## Logging each write's fingerprint

The first design logged only inputs, and left it to the server to notice another request under an old ID.
That misses a program that uses `rdrand` to choose *which handle* to write to: the second run's request
has a fresh ID, and the money moves twice. So each write logs its fingerprint and waits for that commit.
It costs nothing in the usual case, where the write already waits for the answer or clock reading before it.

## Pre-emption

The design called for a checkpoint at each pre-empted instruction. At a 20 ms slice that is 50 checkpoints
a second for a threaded solver that outputs nothing. Instead the log is marked broken, and the checkpoint
is put off until an output needs it or the interval ends. That is now only [the fall-back](preemption.md).

## Names without etcd

The design kept process names in etcd. Making the shard a function of the name lets the shard's log keep
names unique, so `run` works while etcd is down, and a wiped etcd loses no process. A plain hash would
put 40,000 processes on 300 nodes with a standard deviation of 11.5, so the fullest node would hold about
a quarter more than the mean of 133, and it sets the time to resume. Adding the name's last number to
the hash of its stem deals a fleet out evenly.

## A wrong guess

When the host killed a stub, we first flushed its unlogged entries, to save redoing them. But a system
call that is being served at that moment may read half of its buffers and record an output that no replay
would make, which then looks like divergence. Unlogged entries are now dropped, as in a crash.
