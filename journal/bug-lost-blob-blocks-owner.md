# A shard got no owner while a blob had rotted on every replica

**How it showed.** `test_a_process_waits_for_a_sound_copy_however_many_tries_that_takes` failed about once in 70 runs:
`perdure up` gave up with "shard 0 has no owner (node-0: fetching lost blobs)". It passed only when the election came
before the node noticed the rot.

**Cause.** `Tenure::adopt` held the shard back until every blob that its log names was on the node. If no replica had a
sound copy, each candidate waited, resigned as stuck, and left the same wait to the next. One process's damage stopped
all the processes of its shard.

**Fix.** A candidate that has made no progress for 4 s takes the shard without the blob. The blob is still sought, and
only a process that reads it waits.

**Test.** `Members.ACommittedBlobThatHasRottedEverywhereLeavesItsShardAnOwner`, seen to fail without the fix.

**Cost.** Such a shard is owned 4 s late. No format changes.
