/*
 * Node 0 has a damaged log, and wants the space of a blob that it holds (docs/design/overload.md).
 *
 * A quorum of nodes 0 to 3 confirmed the entry that names the blob. The others answer node 0's
 * inventory at any times. Until one has answered it may lose its log, or find that its copy of the
 * blob has rotted. No rule can foresee a loss after that.
 */

#include "checking.pml"

mtype = {
  nothing,
  meet_every_quorum,  /* Nothing goes until each quorum has a replica that has answered. */
  count_only_whole,   /* The answer of a replica that has lost its log does not count. */
  keep_named          /* A blob stays if an answer names it. */
};

hidden byte last_blob_stays, last_entry_stays;

bool has_entry[4], has_blob[4], is_whole[4], has_answered[4];
bool is_trimmed, is_named;
byte answers, losses;

proctype peer(byte self) {
end_idle:
  do
  :: atomic {
       !has_answered[self] && losses < LOSSES -> losses++; has_blob[self] = false;
       if
       :: has_entry[self] = false; is_whole[self] = false
       :: skip
       fi
     }
  :: atomic {                                                  /* A trim reaches it. */
       has_entry[self] -> is_trimmed = true; has_entry[self] = false; has_blob[self] = false
     }
  :: atomic {
       !has_answered[self] -> has_answered[self] = true;
       answers = answers + (is_whole[self] || !keeps(count_only_whole));
       is_named = is_named || has_entry[self]
     }
  od
}

init {
  byte i, laggard;
  atomic {
    select(laggard : 0 .. 3);
    each(i, 1, 3) {
      is_whole[i] = true; has_entry[i] = i != laggard; has_blob[i] = i != laggard;
      run peer(i)
    }
  }
end_waiting:
  atomic {
    answers >= (keeps(meet_every_quorum) -> 2 : 1);
    check(last_entry_stays, is_trimmed || has_entry[1] || has_entry[2] || has_entry[3]);
    check(last_blob_stays, is_trimmed || has_blob[1] || has_blob[2] || has_blob[3] ||
                           is_named && keeps(keep_named))
  }
}
