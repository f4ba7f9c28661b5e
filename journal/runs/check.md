# Runs of the outside check

Every run of [the check](../../tests/check/README.md) since release 0.1.0, by somebody who wrote none of the product's code.
[The promises](../../tests/check/promises.md) have the latest result of each. The machine had 32 cores and ran compilers and other tests meanwhile.
"Load" is the range of its load average, the check's own included.

| Run | Commit | Seed | Seconds, kinds | Load | Calls | Faults | Outages of a process | Power cuts | Held, broken, not exercised | Status |
|--:|---|--:|---|---|--:|--:|--:|--:|---|---|
| 1 | `8836dc7` | 99817 | 600, all | 17 to 32 | 0 | 0 | 0 | 0 | 1, 0, 69 | 2: stopped in its set-up |
| 2 | `8836dc7` | 99817 | 600, all | 19 to 204 | 752,407 | 86 | 1,450 | 286 | 61, 8, 1 | 1 |
| 3 | `8836dc7` | 58986 | 45, `orphans` and `full_of_output` | about 90 to 130 | 86,975 | 3 | 120 | 42 | 32, 1, 37 | 1 |
| 4 | `701dc41` | 50885 | 600, all | 45 to 199 | 891,000 | 109 | 1,753 | 371 | 65, 5, 0 | 1 |
| 5 | `701dc41` | 31455 | 75, `rebind`, `full` and `power_all`, on one site, to try the changes below | not noted | 55,233 | 6 | 109 | 40 | 33, 0, 37 | not noted |
| 6 | `e4d56ba` | 25167 | 420, 20 kinds, on one site | 40 at the start, 76 at the end | 276,933 | 31 | 769 | 177 | 35, 1, 34 | 1 |
| 7 | `1973444` | 342645 | 600, all | 96 to 220 | 913,244 | 116 | 2,059 | 369 | 68, 2, 0 | 1 |
| 8 | `e9d58e8` | 914901 | 600, all | 111 to 317 | 850,700 | 104 | 1,665 | 311 | 69, 1, 0 | 1 |
| 9 | `6d211a6` | 760893 | 600, all | 105 to 240 | 806,368 | 105 | 1,682 | 315 | 69, 1, 0 | 1 |
| 10 | `7db4d89` | 164325 | 600, all | 122 to 227 | 780,755 | 101 | 1,629 | 315 | 69, 1, 0 | 1, and one site's final data could not be read |
| 11 | `b4be863` | 29402 | 600, all | about 125 | 952,889 | 114 | 1,965 | 354 | 69, 1, 0 | 1 |
| 12 | `4fa631b` | 841486 | 600, all | 103 to 252 | 814,004 | 101 | 1,645 | 321 | 69, 1, 0 | 1 |
| 13 | `a7386f0` | 353604 | 600, all | not recorded | 941,932 | 122 | 1,928 | 350 | 70, 0, 0 | 0 |
| 14 | `7616c3a` | 103393 | 600, all | 45 at the start, then 175 to 267 | 880,145 | 108 | 1,854 | 296 | 70, 0, 0 | not noted |
| 15 | `9c84475` | 621535 | 600, all | 82 to 148 | 1,014,818 | 124 | 1,896 | 379 | 70, 0, 0 | 0 |
| 16 | `14ee8f6` | 325885 | 600, all | 3 to 287 | 709,225 | 88 | 1,482 | 264 | 70, 0, 0 | 0 |
| 17 | `4c6ed1b` | 522706 | 600, all | 34 to 155 | 985,434 | 106 | 1,804 | 358 | 67, 2, 1 | 1 |
| 18 | `4c6ed1b` | 320638 | 90, on two sites: the three new kinds, and a `host_shares` that was [not kept](#for-030) | 52 at the start | 121,617 | 8 | 122 | 66 | 34, 0, 38 | 0 |
| 19 | `4c6ed1b` | 896138 | 100, on two sites: the two kinds of `fail_in_sync` | 133 at the start | 111,267 | 5 | 175 | 69 | 31, 0, 41 | 0 |
| 20 | `4c6ed1b`, with a planted defect | 210775 | 25, `server_disks_fail_in_sync`, on one site | 133 at the start | 14,544 | 1 | 21 | 28 | 12, 2, 58 | 1, as intended |

## What broke

| Promise | Runs | Evidence | Which bug |
|---|---|---|---|
| `damaged-log` | 2 | All 8 journals lacked confirmed writes, after zeros at the start or the end of two nodes' newest log | Of 0.1.0: damage passes for "never written" |
| `foreign-disk` | 2 | 3 of 4 processes were gone after a start on empty folders | Of 0.1.0: a store has no identity |
| `replaced-machine` | 2 | 2 journals lacked confirmed writes, and 2 could not be read | Of 0.1.0: a replaced machine still counts as proven |
| `failed-writes` | 2 | 2 of 4 saves succeeded with a short draft | Of 0.1.0: a failed write is told once |
| `abandoned-waits` | 2 | 4 of 4 messages went to a dead child | Of 0.1.0: only reads are cancelled |
| `interrupted-calls` | 2 | 3 of 3 outcomes were lost to a handler | Of 0.1.0: Python's `Call.wait` |
| `slow-disk` | 2 | Three processes that dirty 16 MiB had checkpoints up to 37 s old, where 30 s is the limit. The others' median age was 1 to 3 s | Of 0.1.0: checkpoints starve. The ages fell within 2 s of the disks' recovery, at the same load, so we infer that the CPU was not the cause |
| `let-go` | 2 | No heir got its holder's messages | The check's own fault: see below |
| `let-go` | 3 | One of six killed holders' messages did not return | **New.** A taker that had changed nothing was killed with a file lock held and its servers down. Its exit outlasted the 2 s of grace, and its messages were set aside. A script showed that 3 times of 3 |
| `let-go` | 4 | All three killed holders' messages did not return, on both queue servers | The bug of run 3. A script shows it if a worker holds a file lock while its storage and queue servers are down. Its unlock outlasts the grace |
| `slow-disk` | 4 | In both turns, processes that dirty 16 MiB had checkpoints up to 39 s old. The others' reached 19 s | As in run 2 |
| `queues` | 4 | No client reported one message, and it was not waiting at the end | Probably set aside, and not lost. The last that a client recorded before a power cut was a `take` on that queue, 30 ms after the enqueue. It was replaced during the outage. The queue had four more messages set aside than the record explains, but the check does not list them |
| `refusals` | 4 | Two `fsync`s gave `ENOSPC`, 45 s and 58 s after a disk had room again | The check's own fault: it allows 30 s. We traced the first. It was the file's first `fsync` since two writes had failed on the full disk, so it had to fail |
| `progress` | 4 | Two clients waited for 90 s, and their site was closed | The check's own fault: `server rebind` was refused 2 s after its server's power cut, and said to try again in 30 s. The check did not, so the server stayed away |
| `let-go` | 6 | All six killed holders' messages did not return, although the bug of run 3 was fixed | **New.** A script shows it if a taker with an idle TCP connection is killed while its queue server is down. By our reading, the close of that socket counts as a change |
| `slow-disk` | 7 | Five processes that dirty 16 MiB had checkpoints up to 42 s old | As in run 2, and [since fixed](../bugs/large-checkpoints-starve.md) |
| `down-saves` | 7 | One of four silent processes last ran 1.5 s before a `down` that gave 0, where 1 s is allowed | The check's own fault, [since mended](../bugs/judge-blames-down-for-a-move.md). That report reached the recorder 0.95 s before `down` began. A shard had just moved home from node 4 to node 3, as the process did, and it reports only its first resume. The judge did not ask whether that came after `down` |
| `slow-disk` | 8 | Seven processes that dirty 16 MiB, on two sites, had checkpoints up to 38 s old | As in run 2 |
| `slow-disk` | 9 | Seven processes that dirty 16 MiB had checkpoints up to 41 s old. One ordinary client's was once just over 30 s | As in run 2. Run 10 did not break it, by luck |
| `progress` | 10 | After `disk_fails` under Redis, its queue server refused to start: the database had lost a position that it had confirmed. Two producers waited for 90 s, and the site's final data could not be read | The check's own fault, [since mended](../bugs/check-disk-confirms-a-lost-write.md) |
| `slow-disk` | 11 | One process that dirties 16 MiB had a checkpoint 31 s old | As in run 2 |
| `refusals` | 12 | The `rename` of a new folder gave `ENOSPC`, 63 s after the disk had room again. The calls around it succeeded | **New.** A failed write is remembered by inode number, even after its file is gone. A script shows it if a write to an unlinked file fails, and a later folder gets that number: each `rename` of it fails. The record has no inode numbers, so we infer that this was the cause |
| `host-locks`, `progress` | 17 | In `host_shares` the holder's `fsync` gave `EIO` after its server's first kill. It ended, and the host got both its locks. So `host-appends` was not exercised | **A regression.** The holder only appended to a log that the host appends to as well. The server counted that log among what the holder had seen, and logged that it "loses its locks". No data was lost |
| `failing-disk`, `progress` | 20 | A ledger confirmed a transfer on a failed disk, and its servers then stayed down | Planted: a preloaded library hid `EIO` from the syncs and writes of one machine's servers. The check's patience was cut to 30 s for it |

## The cases of 0.1.0's bugs

| Commit | Passed | The others |
|---|---|---|
| `6d211a6` | 181 of 183 | `ledger-entries-memory.sh` gave 2: its program could not import the library from a prefix in `/var/tmp`. It passed with the same build elsewhere. `timeout-behind-other-nodes.py` gave 2 twice: it waits 100 s for work that takes about 101 s, on `e9d58e8` too. A copy that waits longer passed on both |
| `7db4d89` | 182 of 183 | `orphan-stubs.sh` gave 1 with a traceback of its own, when it signalled a child that had ended. It then passed 3 times of 3 |
| `4fa631b` | 183 of 183 | None. They ran beside run 12, with the two adapted copies in `tests/check/cases` in place of their originals |
| `14ee8f6` | 177 of 180 | Three gave 2, and none gave 1: see below. They ran beside run 16, with the same two copies. Three cases that only measure a cost were left out |

| Gave 2 on `14ee8f6` | Again there | On `9c84475` | Why |
|---|---|---|---|
| `key-read-after-moving-a-link.sh` | 2 in 8 of 8. Its control passed | Passed 6 of 6 | **A regression.** A program renames a link on the path to its personal site, and all four parts exit. Each logs that its `lock` or `server.db` "has been removed or replaced", which is [the watch for removed folders](../bugs/removed-folder-still-confirms.md). So the case does not get to judge whether the key stays closed |
| `retention-cuts-a-write.sh` | Passed once. A copy that shows the error gave 2 in 3 of 12 | Passed once. The copy gave 2 in 4 of 12 | It takes "trimmed while it was read; try again" for a failed set-up |
| `timeout-behind-other-nodes.py` | Passed once | Passed once | "The other nodes did not do their work". We infer that its wait of 100 s was too short, as on `6d211a6` |

## How the check was adapted

It was written for 0.1.0. No seed has changed.

| After run | What it tripped on | The change |
|--:|---|---|
| 1 | A PostgreSQL beyond loopback now needs TLS unless its URL says otherwise | The URL has `sslmode=disable`. It has no password |
| 2 | A message is now set aside if its taker has changed anything, and a holder's word to the recorder counts | A holder takes last. If it is killed, its messages must still return unaided. If it writes and exits, a plain `queue requeue` must return them, which frees none that is still lent |
| 2 | A flood of output is now made to wait before the disks are full, so `full-node` was not exercised | The check then fills the rest of each disk |
| 4 | `server rebind` is refused while the server is listed as running | It is repeated, and must succeed within 90 s. Its status used to be ignored |
| 4 | A write's failure is told by the file's next `fsync`, however late | That `fsync`, and one `write` before it, may give `ENOSPC` if the client had a `write` to the file accepted under a full disk. Run 4's record then has no such violation |
| 4 | A client that is replaced may not have told of its last take | The check lists the messages that are set aside, and compares IDs and bodies instead of a count. One that nobody told of must name that client as its taker |

Beside the original, only `orphans` is less strict: it requeues what the holders that exit had taken, and no killed holder has changed anything since its take.

### For 0.3.0

| Change | Why |
|---|---|
| A removal that was given up excuses the overtaking of one message | `dequeue(timeout)` now [ends without its server](../bugs/dequeue-outlasts-its-timeout.md). This is less strict than before, as the promise is |
| That excuse covers only other processes, must fit every overtaker, and needs a call of 2 s | As first written it also excused the process itself, looked only at the first overtaker, and counted a cancel that the server had answered. Run 17 had nine such removals, and no message was overtaken |
| An append that has returned must be in the file, and no `ENOSPC` may come late | A write now returns its own outcome. Run 17's record passes this too |
| `node_disks_fail_in_sync` and `server_disks_fail_in_sync` are new | [Disks fail in the middle of a sync again](../bugs/check-disk-confirms-a-lost-write.md) |
| `host_takes_lock` is new | A holder must get `EIO` if the host has changed what it read |

After run 17, `host_shares` was rewritten to let a holder that shares a log lose its locks, as the docs then allowed. Run 18 had that. It was put back as it was, since such a program worked in 0.2.0.

## Replicated servers

These runs had only the kinds of `failover.py`, on a machine with a load average of 90 to 280.

| Seed | Result |
|--:|---|
| 725492 | Inconclusive: a mistake in the new driver ended each site early. Nothing was broken up to there |
| 731904 | 35 promises held and none broken: 326,848 calls, and 60 faults of 33 kinds. Five seedings and nine conversions were interrupted |
| 488213 | 35 held and none broken: 246,444 calls, and 49 faults of 33 kinds. Three seedings and six conversions were interrupted |

`whole` now waits for the volume shards too, which is stricter.

Before servers were replicated, two further runs of 600 s each held all 72 promises: seed 878733 on `f297a693`, with 1,177,806 calls and 132 faults,
and seed 772673 on `b7b4991e`, with 1,282,211 and 141.

With every kind, for 600 s:

| Commit | Seed | Result |
|---|--:|---|
| `5945d7d0` | 515237 | 73 held, and **`leases` and `lease-term` broke**: a jump in a server's running time ended a lease early, so two held it. Fixed in `1cac7750` |
| `fd159184` | 515237 | 75 held and none broken: 1,221,657 calls, and 183 faults of 116 kinds |
| `a60abffb` | 640911 | 75 held and none broken: 1,104,815 calls, and 179 faults of 116 kinds |

## With the traced load and the newer features

[The audit became part of the check](../one-outside-check.md) during these runs. The load average was mostly 300 to 450, on 20 cores.

| System | Seed | Kinds | Result |
|---|--:|---|---|
| `d056e9a7` | 16742 | All 116 of before | Inconclusive: 71 held, none broken, and 4 not exercised, since 16 kinds had no turn. 842,642 calls |
| | 82120 | Traced | `progress` broke in the set-up of 29 sites, by the check's own mistake: it took `up --machine` to wait for the site |
| | 267617, 400922, 579864 | Traced | Inconclusive: mistakes in the kind `signal` ended five sites. The others broke nothing |
| | 158755 | The eight of `features.py` | Six held. Two broke by the check's own mistakes: the client of `published_port` failed on a timeout, and machines restored into a folder that they shared |
| | 830507 | Those two, and the 16 | Status 0, with 158,229 calls |
| `1097fb14` | 404480 | `signal` | Status 0 |
| | 723077 | All 217 | Inconclusive: 77 held, none broken, and 12 not exercised, since 43 kinds had no turn. 1,168,810 calls |
| | 679045 | `pause` | Status 0 |

In run 723077 one site ran out of time while it emptied its queues, one command at a time. Those now run side by side. It was the only site with an `upgrade`
of the untraced load, so its ledger was not judged, and the spoiled record of a lost last write was missed.

## Release 0.3.0

A whole run on `9e8caa25`, with seed 205027, printed `87 promises held, 1 BROKEN, 1 not exercised`. It had 1,249,619 calls and 215 faults, and caught all 101 spoiled records.
No time was left for `wipe_node`, `orphans`, `clean_stop`, `upgrade` and `rotate_key`.

`progress` broke twice, both times in `mapped_file`. The check repeated a `perdure run` of `dd` for 90 s, and was told that it "has already run and exited".
That kind is older than the rule that a write under a shared mapping fails with `ETXTBSY`, so the check was out of date.
It now demands that error and an unchanged file, before and after a crash, and overwrites a second file that is mapped only privately.
Rows 129 to 132 were added with it, for that guard, rights, viewers and hot copies.

| System | Seed | Kinds | Result |
|---|--:|---|---|
| `a597b208` | 118613 | The five that had had no turn | 36 held and none broken: 71,971 calls and 8 faults |
| `a597b208` | 861832 | Both of `mapped_file`, and the six new ones | 37 held and none broken: 147,361 calls and 9 faults. All four writes under a shared mapping gave `ETXTBSY` |

## After 0.3.1

These runs had only three to six cores each, on a machine with a load average of 100 to 300. A whole run needs about 20, so **none of them is a whole run**, and one is still due.
A seed deals a shorter list of kinds in another order, so only the first run began as 26751 did on 0.3.1.

| System | Seed | Kinds | Result |
|---|--:|---|---|
| `df70354d` | 26751 | All, on six cores | Stopped after 3 minutes, when five of seven sites had not reached their first fault. **`progress` broke** once, in `upgrade+pinned`. 76,585 calls and 2 faults |
| `df70354d` | 26751 | `*+pinned`, and 19 of the first load | **`progress` broke** twice, in `upgrade+pinned` and `upgrade_paused+pinned`, so neither traced site's last data was read. 38 held, `full-node` among them. 201,832 calls and 26 faults |
| `ced25226` | 640482 | Ten of the first load, with `drain` and `host_takes_lock` | 42 held and none broken: 90,924 calls and 11 faults. All 62 spoiled records were caught |
| `ced25226` | 640482 | `*+replicated` | Inconclusive, since four of 43 kinds had no turn. 38 held and none broken: 167,740 calls and 39 faults |
| `ced25226` | 26751 | Twelve of `*+pinned` | 32 held and none broken: 63,571 calls and 12 faults. They included `upgrade`, `upgrade_paused`, `drain`, `lose_lock` and `node_disks_fail_in_sync` |

All three reports were that `perdure upgrade r0 r1 r2 r3` gave no answer in 90 s. That was the product's fault: [no point of a relay counted any more](../bugs/upgrade-repays-other-threads-job.md). The relays were not changed.

The lab ran `faults.toml` on `df70354d` at the scale `tiny`, with `--pinned`, two cores and the seed 20270104. The last two runs may have started parts with the fix above. No promise broke.

| Scenario | Calls | Failovers | Timeouts | False ones |
|---|--:|--:|--:|--:|
| `stalled-disk` | 101,889 | 82 | 2,202 | 0 |
| `slow-disk` | 126,953 | 30 | 1,594 | 22, which this scenario does not forbid |
| `full-disk` | 77,903 | 60 | 0 | 0 |

**Second reader of the check's locks.** Two workers with a term of 1 s remain beside one with none. A holder that kept its lock may give no error, which is stricter than before.
`lose_lock` and `host_takes_lock` show that one that lost it is ended with no later effect. No judge assumes that a closed queue's job is taken again. Two things were added, and [read by somebody else](../locks-have-no-term.md#second-reader):

- Nothing asked that these workers made progress, so a lock with no term that was never let go would have passed. Each lock must now be taken again after the last fault.
- The first load had no spoiled record for these workers, or for a holder that is not ended. It has four now. One was missed in the second run above, since the step for locks had not named `refusals`. It does now.

In a run with `lock_outside`, the pinned traced site excuses every restart of the worker with no term. The other sites excuse none.

## Customers, fleets and sleepers

These are the first runs of the third load, one site at a time, on a machine with a load average of 50 to 600. They are no whole run. The first two were on `2c116d80`, and the next three had `38b2acb4`'s fix.

| Seed | Kinds | Result |
|--:|---|---|
| 1001 | `*+orders` | **`progress` broke** after 23 faults: [every token was lost with etcd](../bugs/emptied-etcd-loses-every-token.md), so no job came and a rollout waited. The site's last data was not read |
| 1002 | `*+pinned_orders`, but for `wipe_*` | Rows 291 to 300 held: 26,005 requests and 33 faults |
| 1001 | `*+orders` | They held: 41,008 requests and 45 faults |
| 77031 | Ten kinds that change the fleet or wake sleepers | **`failed-orders` was reported** once, by a mistake of the judge. The same record passes the corrected one: 69,320 requests and 43 faults |
| 418803 | `*+pinned_orders` | They held: 24,911 requests and 41 faults |
| 902217 | `*+orders`, with `7398e352`'s fix | They held: 44,903 requests and 37 faults |

Each run that was judged caught all its spoiled records, 29 or 30. A site of this load took 1 to 1.5 cores and about 1 GB.

**The judge's mistake.** It asked that a job be set aside once a release that fails after paying had *taken* it. But an undo ends a watched program that has changed nothing yet, and its job rightly returns.
That job was paid once, by the good release. The judge now asks that a job is set aside if such a release has *paid* it. Nobody else has read this change.

**What this load leaves out.** Its fleet has at most ten processes, and one command changes it at a time. It judges that a revoked token never comes back, but not that it is refused within a second.

**Second reader of the lab's checker.** `68d0b20c` changes only a figure, and is as strict: the life that it follows must itself be ready, and probe its handles.
`dc65a87b` is stricter for a life that is held back, and more lenient by one step at most for any other that resumes. [One case had lost its bound](../bugs/checker-starts-a-starved-life-late.md), and has it again.

## Release 0.4.0

These runs were made by somebody who wrote none of the product or of the check, on 32 cores.

| Commit | Seed | Seconds, kinds | Load | Calls | Faults | Outages of a process | Power cuts | Held, broken, not exercised | Status |
|---|--:|---|---|--:|--:|--:|--:|---|--:|
| `7b77b356` | 550101 | 20, `power_node` and `upgrade` | about 160 | 17,814 | 2 | 114 | 28 | 33, 0, 70 | 0 |
| `7b77b356` | 550102 | 20, `kill_parts@primary` | about 190 | 13,163 | 2 | 127 | 22 | 33, 0, 70 | 0 |
| `7b77b356` | 550103 | 20, three of `*+replicated` | about 160 | 9,658 | 3 | 0 | 8 | 27, 0, 76 | 0 |
| `553bc956` | 26751 | 600, all | 92 to 519 | 719,957 | 299 | 4,075 | 832 | 85, **4**, 14 | 1 |
| `589c33df` | 895574 | 600, all | 48 to 326 | 1,107,687 | 405 | 4,521 | 1,128 | 98, **5**, 0 | 1 |
| `589c33df` | 550104 | 45, `upgrade_fails_late+replicated`, with a wrong [fix of the check](../bugs/check-misreads-two-right-answers.md) | about 300 | 5,901 | 1 | 0 | 8 | `upgrades` was reported | 1 |
| `589c33df` | 550104 | 70, the same, with the fix that was kept | about 300 | 9,828 | 2 | 0 | 8 | None broken | 0 |

### Seed 26751

The project's whole test suite and the planted defects ran beside it, so the load was over 400 for seven minutes. 70 kinds had no turn, and one site's last data was not read.
All 129 spoiled records were caught. No report is of lost data or of a repeated effect. The seed was not run again.

| Promise | Evidence | Cause |
|---|---|---|
| `neighbours` | In `big_fork`, the program with 800 MiB had not ended after 45 s. Python took 23 s of those to start. Its node was reported as overloaded | Probably a lack of CPU time: the load was about 390 |
| `restarts` | In `restarts@primary`, `perdure wait` gave no answer in 90 s. The program then had made three of its four runs, about 30 s apart. The fourth came 8 s later, and each found its journal and its lease | Probably the same: the load was 370 to 500, and the first start had taken 36 s with no fault |
| `refusals` | In `full_all_nodes@primary`, SQLite said "database or disk is full", and the client recorded `EIO` | [The check's own fault](../bugs/check-misreads-two-right-answers.md) |
| `progress` | In `upgrade_fails_late+replicated`, a failed program's message returned to its queue, and the check waited for it to be set aside | [The check's own fault](../bugs/check-misreads-two-right-answers.md) |

Nine new processes whose starts we timed took 14 to 37 s to reach their first line, while running ones went on. We did not measure whether 0.3.1 starts a program sooner at such a load.

### Seed 895574

All 312 kinds had a turn, and all 147 spoiled records were caught. One site's last data was not read. No report is of lost data or of a repeated effect, and `neighbours` and `restarts` held.
The run began before the check's two fixes of `bb06cf37`. The seed was not run again, so **no whole run of this release has passed**.

| Promise | Evidence | Cause | State |
|---|---|---|---|
| `timeouts-true`, 1 of 7,692 | In `flap_link`, a transfer with a timeout of 4 s timed out after 4.7 s, while its pinned ledger ran. It succeeded 2.7 s later. Its node's links were cut for up to 0.9 s at a time, and mended for 0.1 to 0.5 s | **The product's.** We infer that TCP's retransmissions missed each gap, so the node heard nothing from the server and counted that time. The load was about 120 | Open, and in the known issues |
| `failover`, 1 of 5 | In `quorum_away@primary`, the ledger answered "with no quorum" | The check's. It asks `status` for the primary and then for a standby, and the ledger moved from `node-0` in between. So it chose `n0` twice, and cut only one machine's power | Not mended |
| `ended`, 1 of 551 | `lapser-1` still ran at the end | The check never sent it a `kill`. We infer that `ps` left it out, since a shard was handed over in the same 30 ms. The check ignores `shards_missing` in that answer, and does not record it | Not mended |
| `refusals`, 14 of 130,128 | The client recorded SQLite's "database or disk is full" 6 times and "unable to open database file" 8 times as `EIO`. Each call overlapped a kind that fills disks | The check's. Its judge allowed `EIO` here until `401b0a20`. We infer that the second message is `ENOSPC` at the creation of SQLite's journal | Only the first message is mended |
| `progress`, 1 of 790 | In `upgrade_fails_late+pinned`, the message returned to its queue. The last transfer had begun 17 ms before the take returned | The check's, as with seed 26751 | Mended |

### Planted defects

The lab ran all 13 on `7b77b356`, with replicated and with pinned servers, and its 12 runs with no defect passed. It named a listed property in 23 of the 26 runs. The other three show that two patches are out of date.

| Defect | What happened | With a mended patch |
|---|---|---|
| 12, charge the outage to timeouts | Both runs passed. A timeout is now confirmed before it is logged, which withdraws the planted ones | The patch also marks the call as overdue. P12 broke in both runs |
| 8, redo an exposed read | With pinned servers only P9 and P10 broke. The patch ended a rehearsal's replay early, and every node aborted on an invariant | The patch also turns rehearsals off. P6 broke in both runs |

Of the 41 defects for the unit tests and simulators, there was time for the first 4 of `joined_sim`. Each was caught.

### Second reader

- `cab3015f` corrects a real mistake, and is a little less strict. A job that a bad release had taken, and for which it had written a plan but not paid, may now return unnoticed, although that write should set it aside. Each release writes the same plan, so the record cannot show it. A second payment is still caught.
- `8e9ec9a4` excuses `ENOSPC` only if a member is full and the shard may lack a quorum, as the docs allow. The two need only touch the same call, and not each other. If the shard's members are unknown, any full node and any two absent racks will do.
  P12 uses the same test, so a timeout in such a time is now excused too, even if the server answered other calls. Its bound on a life that ends in its replay is stricter.
- The list of promises lacked seven of the docs' promises, which are now rows 317 to 323. It has all five of the requirements.

## Mending the check

A later whole run of 0.4.0, with seed 70311 on an idle machine, lost and repeated nothing in 2.7 million calls and 626 faults. It reported three promises. Its record was not kept.

| Report | Cause | Change |
|---|---|---|
| `refusals`, in this run and in 895574 | The check's. SQLite retries a failed open for reading only, and says "unable to open database file". The client now sees the errno of the first try, and in `full_all_nodes@primary` that was `ENOSPC` | It records that errno, which must be one that is allowed |
| `failover`, in 895574 | The check's, as its record showed | The primary and the standby come from one `status` |
| `ended` in 895574, and `rollouts` in this run | `ps` leaves out a shard that is between owners, and says so in `shards_missing`. Both judges ignored that. In 7,300 listings amid crashes and hand-backs, 850 lacked a process, and each of those said so. So we infer that this was the cause | They wait for a whole listing, and record each partial one. A process that is missing from a whole one is still reported |
| `status-true` | [Both the check's and the product's](../bugs/status-blamed-etcd-during-an-election.md) | A member of etcd that its keeper has restarted is not dead |

These make it stricter:

- A plan's name holds its release. So a job for which a bad release has made a plan must be set aside, even if it was not paid.
- `upgrade_amid_a_job` has a relay hold a job that it has paid for beside a second thread. The upgrade must give up, and say why. [It did not say why](../bugs/skipped-point-gave-no-reason.md).
- The worker with no term may restart once for each crash around which the host took its lock, and not without limit. Each worker must get a lock after the last fault.
- Only `host_takes_lock` stops a server with `--free-locks`.
- In `test_commits_under_locks.py` the rival waits 10 s for the lock, and does not try just once.

**A rule that was out of date.** The judge of a calm drain still asked that a process leaves at a fresh checkpoint, which 0.4.0 promised. Since `38400ce7` a move follows the log, and the promise is that it loses no work. It reported a heir that had followed the log from a checkpoint made 0.1 s before the command, and had lost nothing.
It now asks what is promised: the last step that was traced on the drained node is carried on.
