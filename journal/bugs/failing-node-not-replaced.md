# A node that could not write was never replaced

**How it showed.** One of five nodes had a read-only disk. Its shards stayed a replica short, with a spare rack at hand.

**Found by.** The review of 0.1.0.

**Cause.** The coordinator replaced only members that did not answer.

**Fix.** A node that reports a failing disk counts as away. It is replaced after `repair_after_s`, and is no newcomer.

**Test.** `Repair.ANodeThatCannotWriteIsReplacedAndGetsItsShareOnceItCan`.

**Cost.** None in a sound site. A full disk is left out, since its replicas could fill the others.

**Failed attempts.** None.

**Second reader.** Found that `status` called the site healthy once the replicas had moved, since only replicas counted for the
alert. Tombstones now do too: `test_a_node_whose_disk_has_failed_is_replaced_and_still_reported`.
Another aborted the file system of one of five nodes. Its replicas moved in about 10 s, and `status` still named its disk after 60 s.
In a second run the disk was mounted again and the node restarted, and the alert cleared.
