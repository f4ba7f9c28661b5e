# Slow disks kept replicated servers down for minutes

**How it showed.** Twenty minutes of `random` at `small` (d056e9a7, seed 18650) broke P10 86,200 times and P9 6,129 times. The host had a load average of about 400,
and the lab's disks are programs, so all of them were slow. The servers' audit rows have gaps of 30 to 137 s outside any outage. The logs show three causes.

| Cause | Evidence | Fix |
|---|---|---|
| A ledger or queue server [read its whole database](flipped-count-of-rows.md) as it started, one cold page at a time | After a power cut, seven ledgers were killed for not having started in 30 s. Ledger 5 was down for 117 s, and its folder had 31 MiB at the end | A copy skips that. Its pages have seals, and it is inspected daily |
| A copy that flushed late was passed by a trim, and was then seeded, though its node had had every record. That slowed the same disk further | Two nodes seeded copies again and again for the last 13 minutes, also when no fault touched them | A node keeps up to 64 MiB of a shard's trimmed records for its own copies |
| A server pauses for each flush, and starts only after one. Nothing moved it off a disk that could not make them | Six storage servers on one of those nodes served nothing for 54 s. They started within a second of a failover that another fault caused | After 10 s with no flush, while another member is ahead, the owner hands the shard to one that is up to date |

The first and third are inferred from the logs' times: no thread was sampled. The share of each in the violations is not known.

**Left as it is.** A record of over 128 KiB is a blob, which goes with the trim. A copy that is behind such a record is still seeded.

**Tests.** `LedgerFailover.AStartDoesNotReadTheWholeDatabase`, and `OneThatIsOnlySlowIsNotSeededThoughATrimPassesIt` and `OneThatCannotFlushMovesToAMemberThatCan` of `ReplicatedVolumes`.
