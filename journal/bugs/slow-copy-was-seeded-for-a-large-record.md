# A slow copy was seeded afresh for one large record

**Found by** a reading of the code.

**How it showed.** A member keeps trimmed records in memory until its slow copy has applied them. But if one had over 128 KiB, the copy was fetched again whole, which only added to its disk's work.

**Cause.** Such a record's bytes are a blob, which went with the trim.

**Fix.** The member keeps that blob too, within the same 64 MiB. It lets go if the copy fails, since the blob may be the cause.

**Test.** `ReplicatedVolumes.OneThatIsOnlySlowIsNotSeededThoughATrimPassesALargeRecord`.

**What is left.** If the disk has not even stored the blob when the trim comes, the member never gets the record, and is seeded. The other members would have to keep their logs for it, and so fill their disks.
