/*
 * Node 0 owns a shard of four members, and replaces one checkpoint after another
 * (docs/design/replication.md). Entry N names blob N, and makes the entries before it needless.
 *
 * A put may end at any time once a quorum has the blob, so any one replica may be left behind, the
 * owner's too, and another one for the next. No timer is relied on. A blob that nothing names may be freed at any
 * time. Up to WIPES followers lose their disks, and are refilled.
 */

#include "checking.pml"

mtype = {
  nothing,
  blob_before_entry,  /* A replica takes an entry only once it has the blob. */
  trim_after_commit,  /* The owner trims only once the entry that replaces the old is committed. */
  keep_until_replaced,  /* A replica that is behind keeps its old log until it has the new one. */
  hold_owed_entries,  /* The owner writes an entry to its own disk only after the blob. */
  trim_after_saving,  /* And it trims only once it has written the entry that replaces the old. */
  fetch_what_lacks    /* A replica fetches a blob whose push it has missed. */
};

hidden byte committed_stays, old_state_stays, catches_up;

#define bit(number) (1 << (number))
#define has(node, number) ((blobs[node] & bit(number)) != 0)
#define names(node, number) (base[node] < (number) && (number) <= head[node])
/* It can restore the checkpoint at its head, which is that one or a later one. */
#define restores(node, number) \
  (head[node] >= (number) && names(node, head[node]) && has(node, head[node]))
#define followers(holds, number) (holds(1, number) + holds(2, number) + holds(3, number))
#define owner_restores(number) (saved >= (number) && names(0, saved) && has(0, saved))
#define reached(node, number) (head[node] >= (number))

/* A log holds the entries after its base, up to its head. */
byte base[4], head[4], blobs[4];
/* The blob that is being put, or 0. */
byte putting;
/* How far the owner's log is on its own disk. The others get it from its memory. */
byte saved;
byte committed, wipes;
bool was_wiped[4];

inline check_copies() {
  check(committed_stays, owner_restores(committed) + followers(restores, committed) + wipes >= 3)
}

proctype owner() {
end_idle:
  do
  :: atomic { putting == 0 && head[0] < ENTRIES -> putting = head[0] + 1 }
  :: atomic { putting != 0 && !has(0, putting) -> blobs[0] = blobs[0] | bit(putting) }
  :: atomic {
       putting != 0 && has(0, putting) + followers(has, putting) >= 3 ->
       head[0] = putting; putting = 0
     }
  :: atomic { saved < head[0] && !has(0, saved + 1) -> blobs[0] = blobs[0] | bit(saved + 1) }
  :: atomic {
       saved < head[0] && (has(0, saved + 1) || !keeps(hold_owed_entries)) -> saved++;
       check(old_state_stays, owner_restores(1))
     }
  :: atomic {
       committed < head[0] && (saved > committed) + followers(reached, committed + 1) >= 3 ->
       committed++;
       check_copies()
     }
  :: atomic {
       base[0] + 1 < (keeps(trim_after_commit) -> committed : head[0]) &&
       (base[0] + 1 < saved || !keeps(trim_after_saving)) -> base[0]++;
       blobs[0] = blobs[0] & ~bit(base[0]);
       check(committed_stays, names(0, committed));
       check(old_state_stays, owner_restores(1))
     }
  od
}

proctype follower(byte self) {
  /* The entry that it takes next, which is past the trim if that has overtaken it. */
#define next ((head[self] < base[0] -> base[0] : head[self]) + 1)
  /* What it has that no entry names, or is about to. */
#define unnamed(number) (has(self, number) && !names(self, number) && (number) < next)
end_idle:
  do
  :: atomic { putting != 0 && !has(self, putting) -> blobs[self] = blobs[self] | bit(putting) }
  :: atomic {
       keeps(fetch_what_lacks) && next <= head[0] && !has(self, next) ->
       blobs[self] = blobs[self] | bit(next)
     }
  :: atomic {
       next <= head[0] && (has(self, next) || !keeps(blob_before_entry)) ->
       if
       :: head[self] < base[0] -> base[self] = base[0]
       :: else
       fi;
       head[self] = next
     }
  :: atomic {                                                  /* A trim reaches it. */
       base[self] < base[0] && (head[self] > base[0] || !keeps(keep_until_replaced)) ->
       head[self] = next - 1; base[self] = base[0];
       check(old_state_stays, was_wiped[self] || restores(self, 1));
       check_copies()
     }
  :: atomic {
       unnamed(1) || unnamed(2) || unnamed(3) || unnamed(4) ->
       if
       :: unnamed(1) -> blobs[self] = blobs[self] & ~bit(1)
       :: unnamed(2) -> blobs[self] = blobs[self] & ~bit(2)
       :: unnamed(3) -> blobs[self] = blobs[self] & ~bit(3)
       :: unnamed(4) -> blobs[self] = blobs[self] & ~bit(4)
       fi;
       check_copies()
     }
  :: atomic {
       wipes < WIPES && head[self] > 0 -> wipes++; was_wiped[self] = true;
       base[self] = 0; head[self] = 0; blobs[self] = 0;
       check_copies()
     }
  od
}

init {
  byte i;
  atomic {
    assert(ENTRIES <= 4);
    committed = 1; saved = 1;
    each(i, 0, 3) { head[i] = 1; blobs[i] = bit(1) }
    run owner();
    each(i, 1, 3) { run follower(i) }
  }
  timeout;
  check(catches_up, committed == ENTRIES && owner_restores(ENTRIES) &&
                    followers(restores, ENTRIES) == 3)
}
