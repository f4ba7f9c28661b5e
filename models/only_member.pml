/*
 * Node 0 is a shard's only member. The shard may grow and move, and node 0 then starts on a copy of
 * its disk from that time (docs/design/verification.md).
 */

#include "checking.pml"

mtype = {
  nothing,
  hear_every_node,    /* An only member waits until every other node has answered. */
  heed_later_members, /* It goes on waiting if one has a log with later members. */
  heed_tombstones,    /* Or if one has left the shard since. */
  count_starts,       /* Or if its folder has missed a start of the node. */
  witness_log         /* A site's only node notes the end of its log on another disk. */
};

hidden byte owner_has_all_committed;

#define has(set, node) (((set) >> (node)) & 1)

/* The shard, by what is committed. Each change of its members is an entry too. */
byte members = 1, version, entries;
/* The latest version that each node has, as a log or as a tombstone. */
byte version_at[NODES];
/* As the control folder counts them. */
byte starts;
bool is_copied, is_restored;
byte copy_version, copy_entries, copy_starts;

/* Nothing is committed by a member that has yet to prove its disk. */
#define may_commit(set) (entries < ENTRIES && !(is_restored && has(set, 0)))

active proctype shard() {
  byte node, i;

end_idle:
  do
  :: atomic { may_commit(members) -> entries++ }
  :: atomic {
       may_commit(members) -> select (node : 0 .. NODES - 1);
       if
       :: members != 1 << node && may_commit(1 << node) ->
          entries++; version++;
          each(i, 0, NODES - 1) {
            if
            :: has(members, i) || i == node -> version_at[i] = version
            :: else
            fi
          }
          members = members ^ 1 << node
       :: else
       fi;
       node = 0; i = 0
     }
  :: atomic { !is_restored && starts < 2 -> starts++ }
  :: atomic {
       !is_copied && members == 1 -> is_copied = true;
       copy_version = version; copy_entries = entries; copy_starts = starts
     }
  od
}

active proctype only_member() {
  byte heard = 1, node;
  bool doubts;

end_running:
  /* Only that note can show an old copy with the same members and the same count of starts. */
  if
  :: atomic {
       NODES == 1 && is_copied && starts == copy_starts -> is_restored = true;
       doubts = keeps(witness_log) && entries > copy_entries
     }
  :: atomic {
       is_copied && starts > copy_starts -> is_restored = true; doubts = keeps(count_starts)
     }
  :: atomic {
       is_copied && (version > copy_version || entries == copy_entries) -> is_restored = true
     }
  fi;
end_waiting:
  do
  :: atomic {
       heard != (1 << NODES) - 1 -> select (node : 1 .. NODES - 1);
       heard = heard | 1 << node;
       doubts = doubts || version_at[node] > copy_version &&
                (has(members, node) -> keeps(heed_later_members) : keeps(heed_tombstones));
       node = 0
     }
  :: atomic {
       !doubts && (heard == (1 << NODES) - 1 || !keeps(hear_every_node)) ->
       check(owner_has_all_committed, entries == copy_entries);
       break
     }
  od
}
