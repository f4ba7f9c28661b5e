# With three damaged logs and one sound, a shard waits

**How it showed.** The logs of three of four nodes were damaged, and the fourth had all the data. Nothing ran until `shard accept-loss`.

**Found by.** The review of release 0.1.0.

**Cause.** A proof needs the word of two others that have their data, and a damaged log gives none.

**Fix.** None, and no rule that sees only the sound log can be safe. Take two histories. In one, a record is committed by the three nodes while the fourth lags or is away,
and the three logs then rot. In the other that record was never written. The fourth log is the same in both, and so is all that can be read of the others.
Going on is right in the second. In the first it loses a confirmed record, and repeats the calls that followed from it. A clean stop that the fourth log remembers
does not tell them apart either: the other three may have started and committed without it, or its disk may be old.

Only more evidence on the damaged disks would do. Two kinds would be safe, and neither was built:

| Evidence | What it would cover |
|---|---|
| A second copy of each file's header, so that its frames can be checked without the first | Damage to headers alone, as in the script. Not a lost file or frame |
| Each replica's promise and head in a file of its own, written at a clean stop and removed at the next start | Any damage while the site is stopped. Not after a crash, which would need a second sync for each commit |

**Test.** `tests/known_issues/one-sound-log-waits.sh`.

**Cost.** An operator must decide. `shard accept-loss` goes on from the sound log, and loses nothing if that is complete.

**Failed attempts.** None beyond this reasoning.

**Second reader.** Agreed, by reasoning. Three of four commit, so the fourth log need not hold a confirmed record, and the script destroys the header without which the others' frames cannot be checked.
