# Runs of the fault cases before release 0.3.0

The cases are 192 small programs, kept outside the repository, each of which shows one fault of an earlier release on an installed Perdure.
Eleven failed on 0.2.0, and the rest guard older fixes. They ran six at a time, on 32 cores with a load of about 100 to 150.

| Commit | Passed | Did not pass |
|---|--:|---|
| `4c6ed1b8` | 189 | `upgrade-passes-a-failed-program`, `timeout-behind-other-nodes`, `orphan-stubs` |
| `91598865` | 189 | `upgrade-passes-a-failed-program`, `timeout-behind-other-nodes`, `retention-cuts-a-write` |

The eleven passed both times. The second run was for later changes to the storage server. None of the four failures reached its verdict, and none is a regression.
Each has an adapted copy with the same verdict, which passed on `91598865`. Only the first copy has had a second reader.

| Case | Why it did not pass | The copy |
|---|---|---|
| `upgrade-passes-a-failed-program` | Its set-up needs output after a write to a frozen server. [A write now waits for its outcome](../write-outcomes.md), on purpose | A second thread writes, and the first exits during the freeze |
| `timeout-behind-other-nodes` | It slows each sync by 300 ms, and gives the first busy process about 110 s in all. That took 109 s on `4c6ed1b8` and on 0.2.0, side by side, and 108 s in memory. In an earlier pair both missed the limit | It waits 100 s longer for the background load. The calls that it judges keep their 5 s |
| `orphan-stubs` | The script died when it woke a child that was already gone. A node's first child is its check of the host, which it kills itself, and the copy saw that one vanish | It goes on to the next child |
| `retention-cuts-a-write` | Its first read of the journal failed, with the message hidden. The same steps in a loop gave only "was trimmed while it was read; try again": 10 times in 77 rounds, and 6 in 76 on 0.2.0 | It reads again after that message, and after no other |

## With replicated servers by default

The 123 cases of lost data and wrong answers ran on `c3febe6d`, seven at a time, under a like load. 118 passed.
`touch-uses-old-time` timed out in its native run, before it had started a site, and passed when it was run again.
The other four, and two cases of other kinds, cannot set themselves up any more.

| Case | Why | With `up --pinned` | Adapted to the default |
|---|---|---|---|
| `mmap-mounted-file-failovers`, `same-pid-and-host`, `journal-read-meets-rot` | They use a server's `files/`, which [a replicated one lacks](../replicated-by-default.md) | Pass | Pass, through `perdure storage` or a program |
| `accepted-loss-condemns-server` | It erases three nodes of four, and takes the ledger's disk to be untouched | Passes | **Fails.** Those nodes held every copy of the last transfer. The ledger waits for a rebind, as documented, and then lacks that transfer |
| `timeout-behind-other-nodes` | It slows a queue's syncs by restarting it with `LD_PRELOAD`, which a replicated one does not get | Passes | Passes, with the nodes' syncs under `copies/` slowed and 220 s for the background load. That load missed the case's own 100 s |
| `upgrade-passes-a-failed-program` | As above | | Passes, without its wait for output during the freeze |

`host-name-moves` had failed once on an earlier commit, and its output was not kept. It passed seven runs of seven here, so the cause is unknown.
