# An etcd that grew from one member to three split in two

**How it showed.** The two new members started before the old one, and founded a second cluster. Both ran on, and each could elect a coordinator.

**Found by.** An outside tester of the store.

**Cause.** An empty majority founds a cluster, and nothing noticed that a listed member belonged to another.

**Fix.** Each keeper reviews its member (`site/etcd/review.h`). If most voters are of a cluster that does not know it to have run, it sets its data aside and joins them.
A member with no quorum gives way to any such cluster that has one. The site fills the surviving cluster, as after a wipe.

**Test.** `test_new_members_that_start_before_the_only_old_one_end_in_one_cluster_with_it`.

**Cost.** Three threads in each keeper, and two requests to its own member every 2 s. The two clusters still run side by side for three such rounds.

**Failed attempts.** Comparing cluster IDs was dropped unbuilt: a member gives its ID to clients only once it has had a quorum. Founding cannot wait for every member, since a site must start with a rack down.
