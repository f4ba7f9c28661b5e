# A shard got no owner while a blob had rotted on every replica

**How it showed.** `test_a_process_waits_for_a_sound_copy_however_many_tries_that_takes` failed about once in 70 runs:
`perdure up` gave up with "shard 0 has no owner (node-0: fetching lost blobs)". It passed only when the election came
before the node noticed the rot.

**Found by.** A test that failed now and then, and the review of release 0.1.0.

**Cause.** `Tenure::adopt` held the shard back until every blob that its log names was on the node. If no replica had a
sound copy, each candidate waited, resigned as stuck, and left the same wait to the next. One process's damage stopped
all the processes of its shard.

**Fix.** A candidate that has made no progress for 4 s takes the shard without the blob. The blob is still sought, and
only a process that reads it waits.

**Test.** `Members.ACommittedBlobThatHasRottedEverywhereLeavesItsShardAnOwner`, seen to fail without the fix.

**Cost.** Such a shard is owned 4 s late. No format changes.

**Second reader.** With a journal's blob rotten on all four replicas, killed the whole site three times and then the owner. The
shard had an owner each time, and a neighbour went on. A rotten image was not tried on several nodes.
