# Damage to the newest log file passed for "never written"

**Symptom.** With its first block zeroed, its end overwritten or the file gone, a node started as if those writes had never been
made. A lone node lost confirmed lines. Two such nodes outvoted the sound copy.

**Found by.** The review of release 0.1.0.

**Cause.** Zeros and noise were what an unused or torn file looks like, and nothing else said how far the log went.

**Fix.** `last-log-SERIES` names the newest file before anything in it is acknowledged. Within a file, the sector after a frame is a
durable, checksummed blank before the frame is written, so a log that does not end in a blank is damaged. In a log with no
record, as 0.1.0 left it, a zeroed header with two consecutive batches behind it is damage.

| Option | Why not |
|---|---|
| Sync a second record with each batch | Twice the writes for each commit |
| Sync it every so often | What was confirmed since would still vanish unnoticed |
| Write a blank only along with each frame | A power cut may keep the frame and lose the blank, which would look like damage |

**Tests.** `LoneDamage.ToTheNewestFileIsRefused`, `Damage.ToTwoNewestFilesDoesNotOutvoteTheSoundCopy`,
`IsNotFoundInFramesOfAnySizeThatAPowerCutHasTorn`. The random faults now damage two disks at once.

**Cost.** One more sync for each file, and for each batch that outruns the 32 to 64 KiB of blanks. A write of 64 KiB of blanks for each 32 KiB of small
batches. The effect on speed was not measured. The format's version stands. Rot within the last frame alone still looks torn.

**Second reader.** Cut the power of one node 87 times and of four nodes 90 times, under journal writes of up to 80 KB: no line was
lost, and no log was called damaged. A lone node refused a newest file that was cut short, zeroed or removed. With `last-log`
zeroed or removed as well, it started without 300 confirmed lines. Release 0.1.0 took this release's log for damage, since the
format's version had not been raised.
