/* What can go wrong. */

#define INTACT 1
#define OLD 2
#define WIPED 4
#define TOMBSTONE 8
#define ROTTEN 16
#define A_MEMBER 1
#define A_SPARE 2
#define may_fail(disk) (faults < FAULTS && ((DISKS) & disk) && has(FAILING, me.is_spare))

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

/*
 * An old disk goes back to its creation. Taking entries leads from there to any later copy, and
 * likewise to any log that Replica::give_up_from may leave of a rotten one.
 */
inline lose_disk_if_allowed(disk) {
  enough = true;
  found = 0;
  each (i, 0, REPLICAS - 1) {
    if
    :: i != _pid - 1 ->
       enough = enough && !replica[i].old && (disk != OLD || !replica[i].wiped);
       found = found + replica[i].wiped
    :: else
    fi
  }
  if
  :: (enough || !keeps(one_old_disk)) && found + 1 < quorum_of(MEMBERS) ->
     printf("%d restarts with a disk that is old (2), wiped (4) or rotten: %d\n", _pid - 1, disk);
     resign();
     me.promise = (disk == ROTTEN -> me.promise : 0);
     me.head = 0;
     me.dropped = false;
     me.whole = disk == OLD || (disk == ROTTEN && !keeps(shed_tail_disowned));
     me.old = disk == OLD;
     me.wiped = disk != OLD;
     restart()
  :: else
  fi
}

/* Replica::leave_or_return. It keeps its promise and its boot, and may be invited back at once. */
#define settled in_force[committed]
#define is_former_member \
  (settled > 1 && !is_joint(settled) && !(me.sets & settled) && \
   newest(in_force[me.head]) <= settled)
#define may_leave (may_fail(TOMBSTONE) && is_former_member)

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

/* Contacts::reminds. Nothing shows that the shard is not in order, so another disk may now be old. */
#define may_be_reminded (me.wiped && is_former_member)

inline be_reminded() {
  printf("%d is taken to be repaired, as it is a member no more\n", _pid - 1);
  me.wiped = false;
  me.head = 0;
  me.removed_by = (keeps(tombstone_again) -> settled : 0)
}
