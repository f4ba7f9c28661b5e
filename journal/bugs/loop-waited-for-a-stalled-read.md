# A node's loop stood still while an ending life read a stalled disk

**How it showed.** Once, a node's loop stood still for over 10 s in `Life::~Life`. A process was reading a blob from a stalled disk. Such a node looks dead.

**Found by.** A tester of release 0.4.0.

**Cause.** To end a life, the loop cancels its job and waits for it. A system call that touches an absent page, or a lazy file's, read the blob inside that job, and nothing can interrupt a read of a disk.

**Fix.** A job leaves such reads to another thread, and waits for that only until it is cancelled (`io/errands.h`). That covers absent pages, lazy files, and the blobs that a sleeper reads.

**Test.** `StrandTest.ClosingAStrandDoesNotWaitForItsErrand`. The stall was not brought about on a real node.

**Cost.** Two more switches of thread for each such read. It was not measured.

**Failed attempts.** None was built. To destroy the life later would need its process and its shard to outlast their owner too.

**What stays.** The loop still removes an ended process's reservations in the host's `/tmp` itself, since whoever hears of the end may want those names.
