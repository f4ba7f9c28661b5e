# A map's order made one seed give different runs

**Seen.** `tests/copies_sim` did not repeat. A sweep of 16 phases sometimes met its case and sometimes did not. In three runs, 12 of those 16 sites ended with another state of the random generator.

**Cause.** A pinned server dialled its shard's members in the order of a protobuf map, which is seeded afresh for each map. The simulator draws a latency for each dial, so all later draws differed. No real site was affected.

**Wrong guess.** Volume IDs and capability keys do come from the kernel's generator, but nothing that is drawn depends on them.

**Fix.** The members are dialled in the order of their numbers. Three runs then agreed on each of the first 200 sites.

**Test.** `TheSameSeedGivesTheSameRun`, which failed before.
