# A refused upload fills a node's disk

**How it showed.** Just after `run` had refused a bundle of 100 MiB, a disk of 128 MiB had 8 free, in 1 run of 4 on a busy machine.

**Found by.** Repeating `test_a_program_that_is_too_large_for_the_disks_is_refused`.

**Cause.** A large upload was spooled to the disk whole before anything checked that it fitted. The spool was freed in the background, once the command had left.

**Fix.** An upload is refused as soon as it is larger than the free space, and its spool is closed first.

**Test.** The same.

**Second reader.** None yet.
