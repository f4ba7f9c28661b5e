# Changing the emulation under old logs

A log replays only under the emulation that recorded it. Release 0.1.0 had dozens of wrong answers to fix, and its
crashed sites had to carry on. None of the options below was timed: they were judged by what could go wrong.

| Option | Verdict |
|---|---|
| Keep a second copy of the kernel for old logs | Exact, but thousands of lines twice, and its state would need translating |
| Log the conversion as an event | Needs no checkpoint. But 0.1.0 would take the new entry for a divergence, not for a newer format |
| Guard each difference, and convert at a checkpoint | Chosen. It uses what pre-emption already had: nothing is logged or let out until the next checkpoint |

Two things were not obvious.

- **A blocked call must end as it began.** Its memo names the calls that it has made by keys that the handler computes. A newer
  handler could miss one and make it again. Waiting for a moment with no call in flight might take for ever, so each blocked call
  carries a flag instead. The price is that objects of the old shape can appear after the conversion.
- **The table of calls is part of the log.** A trap's fingerprint covers as many arguments as its handler takes. Giving `msync` its
  third argument would have parked every process that had called it. So the old table is frozen.

To check it, 0.1.0 ran eighteen programs that use the changed calls, with no checkpoint after their start, and was killed.
The new build was then killed three times as it came up. None diverged.

## A third version

The guard was one boolean, asked on 205 lines. Release 0.3.0 changed what is logged again, and a boolean cannot say which of two old releases a log is from.

| Option | Verdict |
|---|---|
| Compare version numbers at each guard | Nothing would say what differs, or what can go when a release is no longer read |
| An enum of differences, and a table of their versions | Two lines for each, and every file of the kernel is rebuilt for a new one |
| A named constant for each difference, which holds the last version that had it | Chosen (`outside/quirks.h`). rr names its quirks too. Only the files that ask include the table |

The 205 guards became 41 names. A name groups the guards of one subject, so it is coarser than a single fix.

Two things had to change with it. A blocked call now carries a version, and keeps it through a second conversion, since a process can sleep through two upgrades.
And the conversion set every process's resource limits afresh, which only a process of 0.1.0 needs.

## Second reader

Release 0.2.0 ran 20 busy programs: Python with threads, timers, pools and asyncio, shell pipelines, SQLite and `flock` on a mount, `splice`, and queues with a ledger.
Some had a grant, and some `--parallel`. The site was killed, in some runs with two servers frozen or just after an earlier crash, or it was stopped.
The new build was killed within 1.5 s of its start, in some runs before its storage server was back, and once more later.
In eight such runs no process diverged or was parked, and each passed its own check of its files and balances.
