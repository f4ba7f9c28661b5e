# A damaged blob kept a process down for two minutes

**How it showed.** In [random faults under load](../runs/random-faults-under-load.md), a node with many rotten blobs failed over 5,000 restores. One process failed 99 times in 119 s.

**Found by.** A developer, in the lab.

**Cause.** There were two. We reproduced both in the simulator, and infer that the lab met them.

- A blob that could not be read is checked again, in case the fault passes. All such blobs counted as being written until their turn came, so the fetcher dropped them from its queue, and threw away those that arrived.
  Each new damage began another round within 2 s. With hundreds of blobs on a slow disk, few were ever open to mending.
- A blob that a restore waited for stood in line behind all that the scrub had found, and had a 24th of a busy disk.

**Fix.** A blob stays missing while it is checked again. One that a read has failed on is fetched first, and written as urgent.

**Test.** `RottenBlobs.*`. Mending 300 blobs took 76 simulated seconds before, and must now take under 25. The disk needs 17.

**Cost.** None.

**Failed attempts.** None.
