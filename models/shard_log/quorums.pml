/* Quorums: Roster::quorum_reaches */

inline clear_quorum(b) {
  ballot[b].gathering = false;
  ballot[b].reported = 0;
  each (i, 0, REPLICAS - 1) {
    replica[i].counted = replica[i].counted & ~bit_of(b);
    replica[i].outdated = replica[i].outdated & ~bit_of(b);
    replica[i].barred = replica[i].barred & ~bit_of(b)
  }
}

#define replica_has(n, field, number) (n < REPLICAS && has(replica[n % REPLICAS].field, number))
#define replicas_with(field, number) \
  (replica_has(0, field, number) + replica_has(1, field, number) + replica_has(2, field, number) + \
   replica_has(3, field, number) + replica_has(4, field, number) + replica_has(5, field, number))
/* More reports than are needed could only rule things out. */
#define is_plenty(reports, needed) (CHANGES == 0 && SPARES == 0 && (reports) >= (needed))

#define may_count(b) (is_proven(me) && !has(me.counted | me.barred, b) && is_of_use_to_quorum(b))

inline count(b) {
  me.counted = me.counted | bit_of(b);
  ballot[b].gathering = true
}

/* Sets `enough` if the counted reports are a quorum of each set in force at entry `last`. */
inline check_quorum(b, needs_both, last) {
  wanted = (needs_both -> in_force[last] : newest(in_force[last]));
  enough = true;
  each (set, 0, CHANGES) {
    size = 0;
    found = 0;
    spares = 0;
    each (i, 0, REPLICAS - 1) {
      spares = spares + (is_spare_of(replica[i], set) && has(replica[i].counted, b));
      size = size + has(replica[i].sets, set);
      found = found + (has(replica[i].sets, set) && has(replica[i].counted, b))
    }
    enough = enough && (!has(wanted, set) || found >= quorum_of(size) || is_quorum_with_spares)
  }
}
