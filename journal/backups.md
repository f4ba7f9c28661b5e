# Backing up a running site

**The problem.** There was no backup but copying folders. A copy of a running site is of many instants, and
[one paid jobs twice](bugs/server-ahead-of-the-logs.md). [The design](../docs/design/restart.md#backups) has what was built.

## The cut

| Option | Verdict |
|---|---|
| Stop the site, and copy it | Right, but calls wait for the whole copy |
| Each owner notes its log's *head*, and withholds commits until all have | The first plan. The heads must then commit under the same owners, which is one more wait that can fail |
| The same with what is *committed* | **Chosen.** A crash may drop any uncommitted tail, so nothing is lost by leaving it out |
| Markers on every link, after Chandy and Lamport | No pause, but a field in each call and reply, and a rule in every server |

Withholding is one condition in `Tenure::step`, since every output of processes and servers already waits for that announcement.
A deposed owner knows an old commit, and would give a cut without its effects' causes. So a release waits for a quorum, which the model shows to be needed.

## Servers' data as of the cut

A copy is written all the time, and its objects are read later than its rows.

| Option | Verdict |
|---|---|
| Keep the log from being trimmed while the copy is fetched | Writes wait once it has 64 MiB, so a long backup would stop them |
| Halt one standby at the cut, and fetch that | It falls behind the trim, and the shard is a copy short until it is reseeded |
| Keep a further standby in the backup's folder | It is changed in place, so an interrupted backup spoils the last one |
| Fetch chunks by their hashes, and read the records as they are committed | **Chosen.** It needs nothing new of servers. Volumes are put together only to check or restore them |

Rot in a seed's source shows only when the volume is put together. So every backup does that before it removes the last one's pieces, though it costs a second reading.

## The restored site's identity

Drawing the ID and the key on the first machine, to be copied to the others, fails badly when each machine is simply given the same command: each founds a site of its own.
Drawing them at the backup makes a drill and the real restore one site. So they are derived from the backup and the nodes' addresses.

## Pinned servers

Their shards log only positions, so there are no records to bring a copy to the cut. Stopping them for it would break the promise of a short pause. They are named instead.
A restore first meant to retire them, but programs would then get `ESTALE` before the operator had put the data back. A folder that is marked as the first site's keeps calls waiting, and needed no new rule.

## In the lab

The step `restore_backup` leaves out what was traced between the cut and the site's destruction, and the checker judges the rest as a power cut at that instant.
It takes the instant from the command. A wrong one would show as lost or phantom effects.

| Scale, with disks in memory, beside other load | Checker | Backup | Pause, at most |
|---|---|--:|--:|
| `tiny`: 120 processes, 8 machines | passed | 381 MiB | 12 ms |
| `small`: 1,000 processes, 10 machines, seed 771 | **failed P10, 11 times.** The other twelve properties held | 4,536 MiB | 31 ms |
| The same, on 12 cores of its own | passed, over 578,952 calls. Some cases of P11 never arose | 4.0 GiB | not noted |

The second host had a load average of over 200 on 32 cores, and calls had a p99 of 13 s before the backup began. Its first violation was
"plan-347 call 115 (append on storage-0, handle 2) ended 30.5 s after it could have, with its server running", against a deadline of 30 s.
Its backup took over two minutes, of which 77 s followed the cut. In the third run all processes ran 2 s after the start, but p99 latency, 66 ms before the backup, did not settle below 50.

Five Python workers that take jobs, rewrite files of up to 1.6 MB and pay went through five backups and restores in a row, on seven racks, with a node killed during two
of the backups. None of 1,435 jobs was paid twice, and each worker found its file as it had left it.
