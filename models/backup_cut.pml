/*
 * The cut of a backup, across two shards whose records cause each other, as a process's and its
 * server's do. The code is src/store/backup and src/backup/owners.cc.
 *
 * Bounds, given with -D:
 *   RECORDS  of each shard
 */

#include "checking.pml"

mtype = {
  nothing,
  hold_commits,       /* an owner that has noted its cut announces no later commit */
  release_after_all,  /* ... until every owner has noted its own */
  expiry_spoils_cut,  /* a hold that has run out fails the backup */
  confirm_owner       /* a release succeeds only if a quorum still follows that owner */
};

hidden byte cut_has_its_causes;

#define OPEN 0
#define HELD 1
#define EXPIRED 2
#define RELEASED 3

typedef Shard {
  byte head;
  byte announced;          /* as committed: only these have any effect outside */
  byte cause[RECORDS + 1]; /* what the other shard had announced when each was appended */
  byte phase;              /* of the owner that the command speaks to */
  bool is_deposed;         /* that owner is, unawares, and another goes on */
  byte known;              /* what that owner has announced */
  byte cut
};
Shard shard[2];

#define me shard[s]
#define other shard[1 - s]
#define is_held(s) (shard[s].phase == HELD && !shard[s].is_deposed && keeps(hold_commits))

active [2] proctype owner() {
  byte s = _pid;
end:
  do
  :: d_step { me.head < RECORDS -> me.head++; me.cause[me.head] = other.announced }
  :: d_step { me.announced < me.head && !is_held(s) ->
       me.announced++;
       me.known = (me.is_deposed -> me.known : me.announced)
     }
  :: d_step { !me.is_deposed -> me.is_deposed = true }
  :: d_step { me.phase == OPEN -> me.phase = HELD; me.cut = me.known }
  :: d_step { me.phase == HELD -> me.phase = EXPIRED }
  :: d_step { (me.phase == HELD || (me.phase == EXPIRED && !keeps(expiry_spoils_cut))) &&
              (other.phase != OPEN || !keeps(release_after_all)) &&
              (!me.is_deposed || !keeps(confirm_owner)) ->
       me.phase = RELEASED;
       check(cut_has_its_causes,
             other.phase != RELEASED || (me.cause[me.cut] <= other.cut && other.cause[other.cut] <= me.cut))
     }
  od
}
