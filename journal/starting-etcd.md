# Starting an etcd member whose folder is empty

**Problem.** Two, with one cause. A new site took 2.2 s to come up, nearly all of it before etcd's first
answer. And a member that has lost its disk must not start under its old identity, but an empty folder
looks the same in both cases.

Our reading of the delay: a founding member first asks the others whether it has been a member before.
When all start together, each is listening but not yet answering, so each waits out two time limits.

**Options.**

- Start all at once with `--initial-cluster-state=new`: 2.2 s, and a wiped member cannot rejoin.
- Stagger the first starts by a fixed delay. We did not build it: it guesses, and it does nothing for a
  wiped member that starts before its peers, as it does after a power cut.
- Let empty members say so to each other before etcd runs. The lowest founds the cluster once a majority
  are empty, and the rest follow what a running member says of them.

**Choice.** The third. A new four-node site's control parts and servers were ready in 0.23, 0.71 and 0.92 s. A wiped
member was back in 6 s, of which 5 were etcd refusing to add a member to a cluster that had just started.

**Wrong guess.** We first believed any running member's list. On two loaded cores, one run in three failed:
the witness was still replaying its log, and listed the wiped member as never started. Now its list counts
only after a linearizable read through it, or while a majority are known to be empty.

[A reserve](etcd-reserve.md) has since raised how many must be empty, where a site has one.
