# Disks that were mounted late were called old

**How it showed.** A site of four nodes was started with none of its disks, so it was founded again, and then restarted. When the real disks were back, every shard waited for `shard vouch`.
Release 0.3.1 recovered by itself. No release had this fault.

**Cause.** The count of starts in `control/` had gone on under the new site. Since [a folder that has missed a start counts as a lost disk in every shard](../old-disks.md), all four real disks counted as lost.

**Fix.** Before the count passes to another site's ID, it is kept under the former one. A folder of a site that `site.toml` lists is compared with that count (`site/identity/lone_node.cc`).
To ignore the count for such a folder would have been shorter, but would admit an old copy of the first site.

**Test.** `test_the_starts_of_a_site_that_was_founded_in_their_absence_make_no_disks_old` has both cases. The sound one failed before.

**Cost.** One empty file for each node and founding. If an earlier release did the second founding, no count was kept, and the site waits for `shard vouch`. A site's only node is judged as before.
