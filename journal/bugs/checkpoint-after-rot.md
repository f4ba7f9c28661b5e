# A checkpoint named a blob that was known to be dead

**Symptom.** On a one-node site a block of an old checkpoint rotted, and the node logged it. `checkpoint` and `down` then
succeeded, and the program, whose memory had been intact, could never be resumed.

**Found by.** The review of release 0.1.0.

**Cause.** A checkpoint keeps the blobs of unchanged pages, and nothing told it that one was gone.

**Fix.** Each checkpoint asks the store which of the last one's blobs it lacks. Their pages count as dirty, the temporary files in
them are packed again, and a pinned file's chunk is put again from its pin. Pages that a resume has yet to bring in are not in memory, so only another replica can supply those.

**Tests.** `test_a_checkpoint_stores_again_what_is_known_to_have_rotted`, `ThePagesOfALostBlobAreStoredAgain`, `WhatHasRottedIsStoredAgain`.

**Cost.** One look-up for each blob at each checkpoint; not measured. Rot that nothing has read yet stays unknown until the scrub reaches it.

**Second reader.** Rotted the saved copy of a heap, a waiting child's memory, `PROT_NONE` pages, shared and file mappings, a
memfd, a temporary file and a bundled file, also in idle and resumed processes. Wherever the node had noticed every rotten blob,
the process came back intact. Where it had noticed only some, `checkpoint` succeeded and the process was later parked, as the cost
above allows.

**Rot that nobody had seen.** That limit still lost a sound process at a `down`. In a shard with one member, `checkpoint`, `pause` and `down` now read the
checkpoint back, and take another if a blob is damaged. `test_down_stores_again_what_has_rotted_unseen` fails without that. It costs those commands one
read of the image, which was not timed.
