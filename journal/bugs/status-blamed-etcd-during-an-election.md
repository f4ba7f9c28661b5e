# `status` blamed sound members of etcd during an election

**How it showed.** The outside check killed `etcd-1`. `status` then named the other four members as down, and not that one.

**Found by** a whole run of the outside check on release 0.4.0, with seed 70311. Its record was not kept.

**Cause.** Killing a member during `perdure key` gave the same answer in 1 of 96 tries, and named three sound members in 8 more. Two things came together.

- A new key makes each member's keeper restart it. So the victim ran again, under a new process ID, and the check was wrong to call it dead.
- The leader had gone. etcd fails the reads that have waited for an election with "leader changed", and `status` took that for a member that serves no read. A read that came a moment later succeeded, so the rest were "down".
  If none succeeded, it said that etcd had no quorum, just as a leader had been elected.

**What failed first.** We suspected the wiped etcd that came before that turn. 25 such tries all named the right member.

**Fix.** Such a read is sent again, within the same 2 s. The check no longer counts a member as dead if it has a new process ID, and records the whole answer.

**Test.** `test_status_blames_only_the_dead_member_while_the_others_elect_a_leader`.
