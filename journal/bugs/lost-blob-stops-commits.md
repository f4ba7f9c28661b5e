# One lost blob stopped a shard, and `journal` waited for it for ever

**Symptom.** A block of an exited program's journal had rotted on every replica. Some seconds later its shard committed nothing more,
and even `rm --purge` hung. `perdure journal` never ended, and saved none of the sound journals.

**Found by.** The review of release 0.1.0.

**Cause.** A trim writes a process's record again, which names the same blobs, and a replica took no entry until it had them all.
The node answered each failed read with "try again".

**Fix.** A replica takes an entry without a blob that its sender has denied having, if its own log names that blob already. A replica that is being
refilled takes a committed entry once every other member has denied it. It is still sought. A read that has failed for 15 s is an error that
names the journal, and `--into` saves the rest first.

**Tests.** `LostBlob.*`, `test_a_journal_with_no_sound_copy_fails_by_name_and_the_others_are_saved`.

**Cost.** None without damage. While a member that may have the blob is away, a refill waits for it, or for a purge of that process.

**Second reader.** With a journal's blob rotten on all four replicas, wiped two nodes in turn, drained the owner, retired it,
replaced the process, and let the journal grow. A neighbour in the shard kept committing each time. `status` called the site
healthy although the blob was lost.
