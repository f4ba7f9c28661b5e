# Runs of the fault cases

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

## Could the product make them pass as written?

No. A second reader compared the adapted copies of these four with their originals, and found the same verdicts. They and `touch-uses-old-time` passed on the code of `290f41d0`.

| Case | What it would take | Why not |
|---|---|---|
| The three that use `files/` | Pin servers when all racks share a host, or show a replicated volume through FUSE | The cases of failover need replicated servers from the same `up`. A view would need the right to mount, and one more part that can fail |
| `upgrade-passes-a-failed-program` | Show output that follows an unanswered write | That is the wrong answer which [write outcomes](../write-outcomes.md) ended |

`accepted-loss-condemns-server` asks for a transfer of which it has erased every copy.

## Tests of pinned servers, tried on replicated ones

Most of those tests swap or empty a server's own folder, which a replicated server does not use. These also apply to one, and ran on four nodes:

| Fault | Result | In the suite |
|---|---|---|
| Every node's disk fills | Reported, and each payment was made once. The servers change nodes. With only 64 MiB free they count as full from the start, as documented | Yes |
| etcd, all names replicas, one node and the servers' folders are wiped | Nothing was lost | Yes |
| The server's node is killed | Prometheus is told its new address, and `events` shows the restart. Its labels keep the machine that lists it | Yes |
| etcd comes back from before a rebind | The rebind held | No |
| The server is frozen or stopped | `status` lists it. A frozen one is replaced | No |
| Its shard has no quorum | `status` says so. `up --only ledger-0` gives 0 and does not call the site ready, where for a pinned server it fails | No |
| The lab's `full-disks` and `other-steps` | No violation, but their steps that strike a server's own disk did nothing | No |
| As the second, but every node's table of names is deleted too | Each server gets a second, empty volume, and either may win the name. That is beyond [what is assumed](../../docs/guarantees.md#what-is-assumed) | No |

## The lab's `disaster`

It had once broken P10 at `small`, with a load of over 200 on the host. On twelve cores of its own it broke nothing, with seeds 771 and 4417.
In the second run the restored site gave full service after 1.8 s. So the cause of that one failure is unknown.

## Before release 0.4.0

All 445 cases ran on `2c116d80`, with 39 scripts of `tests/fixed_issues`, four at a time under a load of 30 to 660. Of those 484, 473 passed.

| Case | Why it did not pass | Afterwards |
|---|---|---|
| `no-refusal-past-memory` | [A bug](../bugs/full-node-stops-older-processes.md), which a starved host brings out | It passes on `7398e352`, on one shared core too |
| `holder-acts-on-what-the-host-changed`, `lost-lock-commits-through-the-proxy`, `forked-child-keeps-a-lost-wal-lock`, `sound-database-called-malformed` | They ask for [the former rules of locks](../locks-have-no-term.md) | Copies that ask for the present rules pass |
| `timeout-behind-other-nodes` | Its background load missed its own 100 s, as before | A copy that waits 240 s passes |
| `one-call-freezes-node` | The neighbour stalled for 962 ms, of 250 allowed | Side by side it stalled for 54 and 191 ms, a control with a heap of 1 MiB for 82 and 195, and 0.3.1 for 45 and 207. So we put it down to the host's load |
| `failed-write-back-loses-every-copy` | Its own `sync` saw no error. We infer that a node's sync had seen it first | It saw the error in a second run, and all 40 files were whole |
| `rot-in-an-old-releases-last-frame-loses-a-line` | It needs release 0.2.0 | It passes with a build of that |
| `ended-jobs-block-every-backup` | Its 40,000 jobs and their backup took over 225 s, as before on a busy machine | Not judged |
| `dotnet-starts` | It needs .NET | Not judged |

The 442 quickest of those that had passed ran again on `cab3015f`, and 441 passed. `kill-on-a-full-disk-drops-leftovers` could not fill its disk, since the node wrote while it did so. It now tries until the disk is full, and passes.

## After the first fixes to release 0.4.0

The 445 older cases ran on `9ee8b650`, twelve at a time, and 436 passed. No failure was traced to a fix.

| Case | Why it did not pass | Afterwards |
|---|---|---|
| The four that ask for the former rules of locks | They end the same way on 0.4.0 | Copies that ask for the present rules pass |
| `timeout-behind-other-nodes` | Its background load missed its own 100 s, on 0.4.0 too | A copy that waits 240 s passes, in 127 s, and in 126 s on 0.4.0 |
| `timed-out-dequeue-reorders-a-queue` | Its one stall hit a commit that came before the removal, on 0.4.0 too | A copy that first makes one more call passes on both |
| `big-folder-listing` | A million files took 15.5 s, which is 33 times as long as 100,000. It ran on the shared disk, beside cases that load it, and not on the tmpfs that it asks for. The cause was not shown | Side by side with 0.4.0 it took 2.2 s against 2.1 s on the disk, and 1.65 s for both on a tmpfs |
| `rot-in-an-old-releases-last-frame-loses-a-line` | It needs release 0.2.0 | It passes with a build of that |
| `dotnet-starts` | It needs .NET | Not judged |

On `12169374`, `down-of-another-machine-stops-nothing` once found no PID for `storage-0`. It waits for the shards of processes, and not for that server.
In 63 starts of 0.4.0, `status` twice showed no PID for it at that point, so we infer the same race. A copy that waits for the server passes.

`QueueFailover.AKeyIsNotShownAsGoneBeforeItsExpiryIsCommitted` fails ten times of ten without `1d077eec`, since a commit of the running time alone ends its loop before the key has expired. With it, 50 of 50 passed.
