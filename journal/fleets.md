# Fleets

## The problem

A trial as a new user found no way to scale down or roll back. `run --count 3` after `--count 6` left six running, and `kill` set jobs aside.
A release that failed on every job passed its watch on an idle fleet, and then sent 16 of 30 jobs to be set aside. Going back needed the old source, and a command that stayed alive.

The answer had to hold 40,000 processes on 2,400 shards, and add nothing to a restart.

## Where revisions live

| Option | For | Against |
|---|---|---|
| etcd, with the coordinator as controller | It is the usual place | Programs are up to gigabytes, and etcd takes 1.5 MB. Backups do not hold etcd, and secrets would lie in a second place |
| A storage server | Files of any size | A site need not have one, programs can be granted it, and a pinned one is not backed up |
| A pretended process in a shard | Carrying forward and blob lists come free | Every listing must hide it. As an idle process it would hold a busy shard's log for 12 s, where checkpoints free it after 5, so a restart would read more |
| **Notes in a shard's log** | Replicated, backed up, restored and kept from collection by what does that for processes | A new kind of record, with 70 lines to carry it forward |

Only the last was built. All fleets share one home shard, so that a listing is one request and the limit on fleets is exact. The cost is that one shard's disks hold every kept program.

## Who converges

A central controller that sends `spawn` and `upgrade` for each process would have reused the commands' code. But it learns of an exit only by asking, which is 40,000 descriptions for each look, for ever.
So each shard gets the plan and looks after its own 17 or so members, and the home shard hears only counts, and only during a change.

A rollout is a single number, the frontier. A list of who has been upgraded would have been rewritten at each step, and would have needed its own recovery.

## Choices of behaviour

- A process in its pause before a restart counts as being at an upgrade point. The first plan was to end it and start another, but that is two records, and a crash between them left either no process or two. It would also have had no watch.
- After a failed rollout, members that are down go back to the proven release even without `auto_undo`. Otherwise the first processes would go on taking jobs and dropping them until somebody looked.
- `jobs` defaults to 0, since a rollout of a program that uses no queue would otherwise never end.
- A fleet that is scaled to 0 stays at its first step, if its file sets `jobs`. At first it passed, so an autoscaler could have proven a release that had never run.
- Stopped members stay as `exited`. To remove them would drop their output.
- `undo` skips the first step, or it would wait for ever on an idle fleet. That holds only for a release that was once rolled out in full.

## What the model found

`tests/fleet/rules_test.cc` failed at seed 235. A member beyond the frontier was in a crash loop, and its upgrade to the fallback, itself a bad release, failed. That was counted against the new, good release, whose rollout stopped.
Upgrades were marked with the rollout alone. They are now marked with the rollout and the release.

Three seeded runs on five real nodes then mixed 62 to 84 applies, scalings, undos and kills of a node or the site in 100 s, under about 2,200 jobs each. Each converged, and paid every job once.

## Figures

Four nodes and 600 shards on one host of 32 cores, which had a load of about 100 from other work. Each is one run, so they show only the order of magnitude.

| | |
|---|--:|
| 4,000 workers: from `apply` until all had passed a watch of 2 s | 7.7 s |
| A rollout to them, with the defaults | 27 s |
| Scaling them to 0 | 1.0 s |
| `fleet status` | 0.3 s |
| 40,000 of `/bin/true`: until all had been started; `fleet status` | 149 s; 0.5 s |

A settled fleet was compared with `run --count`, on two sites of four nodes side by side, each with 1,000 idle workers. In 30 s the nodes used 801 and 798 ms of CPU, were scheduled 9,842 and 9,840 times, and wrote 2.7 and 2.5 kB.

40,000 live workers did not fit, and nothing was run on separate hosts.
