# One outside check, with two loads

**Problem.** `tests/audit` and `tests/check` each had a site, disks, faults, a driver and a list of promises. The audit knew only pinned servers,
had no partitions, and cut the power of all machines or none. Yet only it judged keyed payments, failed jobs, children, purges, deadlines,
retention by age, most kinds of upgrade, C++ calls and a second release.

| Option | Outcome |
|---|---|
| Give the check's own clients the missing requests, and delete the audit's | Not built. Those clients report over a socket, so through the output gate, and nothing that a crash undoes is ever recorded. Three of the audit's checks need just that: a write that was confirmed in a lost life is kept, a result is the same in every life, and no life begins before a reported checkpoint |
| Make the check's clients trace too | Not built. Each rule would have to be written again for another form of record, and nobody could confirm that it was as strict. The short runs in CI would need root, loop disks and two databases |
| Run the audit's programs beside the others, on the same sites | Not built. Their judge allows no `ENOSPC` and no `ESTALE`, and accounts for every entry of the ledger. It would have had to be loosened |
| **Keep the programs and their judge as a second load, on sites of its own** | The rules are unchanged but for the promises' names. The audit's driver, its disk and most of its faults of disks are gone: the check's machines do that. It now meets replicated servers, a partition, and disks that fail in a sync |

The cost is that two loads remain, and overlap in transfers, queues, locks and leases. Little code was saved, and a run has seven sites in place of five.

The traced sites are started by `perdure up` and the others as systemd would, so both ways are tested. The replicated one is created so, where the check's others are converted.

**A wrong guess.** `up --machine` was taken to wait for the site, and the first command then found no ledger. It cannot wait, since other machines may start later.
A plain `up` now follows it.

**Time.** On a machine with a load of 300 a traced turn took about 15 s, and a run of 600 s left 16 of the other 116 kinds without a turn. As the audit did, a run now goes on until each has had one.
