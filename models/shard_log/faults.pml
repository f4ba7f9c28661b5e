/* What can go wrong. */

#define INTACT 1
#define OLD 2
#define WIPED 4
#define TOMBSTONE 8
#define may_fail(disk) (faults < FAULTS && ((DISKS) & disk))

inline restart() {
  resign();
  forget_answers();
  faults++;
  if
  :: keeps(proof_nonce) -> me.nonce = faults; forget_answers()
  :: else
  fi;
  if
  :: keeps(proof) -> me.nonce = faults
  :: else -> me.old = false; me.wiped = false
  fi;
  me.first_sets = (keeps(proof_follows_log) -> 0 : in_force[me.head]);
  me.outdated = me.counted;
  /* Each counted report names a boot of this replica that is now over. */
  me.barred = 0;
  each (i, 1, BALLOTS) {
    if
    :: ballot[i].gathering && !has(me.counted, i) && keeps(crash_vectors) &&
       keeps(crash_vectors_equal) -> me.barred = me.barred | bit_of(i)
    :: else
    fi
  }
}

/* An old disk goes back to its creation. Taking entries leads from there to any later copy. */
inline lose_disk_if_allowed(is_wiped) {
  enough = true;
  found = 0;
  each (i, 0, REPLICAS - 1) {
    if
    :: i != _pid - 1 ->
       enough = enough && !replica[i].old && (is_wiped || !replica[i].wiped);
       found = found + replica[i].wiped
    :: else
    fi
  }
  if
  :: (enough || !keeps(one_old_disk)) && found + 1 < quorum_of(MEMBERS) ->
     printf("%d restarts with a disk that is old (0) or wiped (1): %d\n", _pid - 1, is_wiped);
     resign();
     me.promise = 0;
     me.head = 0;
     me.whole = !is_wiped;
     me.old = !is_wiped;
     me.wiped = is_wiped;
     restart()
  :: else
  fi
}

/* Replica::leave_or_return. It keeps its promise and its boot, and may be invited back at once. */
#define settled in_force[committed]
#define may_leave \
  (may_fail(TOMBSTONE) && settled > 1 && !is_joint(settled) && !(me.sets & settled) && \
   newest(in_force[me.head]) <= settled)

inline leave() {
  printf("%d drops its log, and becomes a tombstone\n", _pid - 1);
  resign();
  forget_answers();
  faults++;
  me.nonce = faults;
  me.head = 0;
  me.whole = false;
  me.removed_by = settled
}
