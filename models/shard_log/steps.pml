/* How the guards and actions become steps of the search. */

/* Ends each step. -DUNSORTED keeps the replicas' numbers, which makes a trail readable. */
inline finish() {
  enough = false;
  each (i, 0, REPLICAS - 1) {
    enough = enough || (holds(replica[i].head, committed) && !replica[i].dropped)
  }
  check(committed_is_never_lost, enough);
#ifdef UNSORTED
  skip
#else
  c_code { sort_replicas(); }
#endif
}

c_code {
  static void sort_replicas(void) {
    unsigned long keys[REPLICAS], key;
    int next, at;
    _Static_assert(sizeof keys == sizeof now.replica, "a replica is one word");
    memcpy(keys, now.replica, sizeof keys);
    for (next = 1; next < REPLICAS; next++) {
      key = keys[next];
      for (at = next; at > 0 && keys[at - 1] > key; at--) keys[at] = keys[at - 1];
      keys[at] = key;
    }
    memcpy(now.replica, keys, sizeof keys);
  }
}

/*
 * Nobody can tell that a replica has taken entries until it next reports, and it could as well take
 * them just before. So once it takes any, only it moves, until it has reported.
 */
#define its_turn (!catching_up || me.catching_up)
#define has_audience \
  (!is_proven(me) || any_ballot(awaits_me) || any_replica(may_answer) || is_awaited_by_spares || \
   (CHANGES > 0 && me.promise < BALLOTS))
#define awaits_me(b) \
  (b <= BALLOTS && ballot[b % (BALLOTS + 1)].claimed && may_count(b) && \
   (b >= me.promise || !keeps(ack_needs_promise)))
#define any_ballot(t) (t(1) || t(2) || t(3) || t(4))
#define any_replica(t) (t(0) || t(1) || t(2) || t(3) || t(4) || t(5))

#define step(guard, action) :: d_step { !catching_up && guard -> action; finish() }
#define report(guard, action) \
  :: d_step { its_turn && guard -> was_catching_up = catching_up; \
              catching_up = 0; me.catching_up = 0; action; finish() }
#define catch_up(guard, action) \
  :: d_step { its_turn && has_audience && guard -> \
              catching_up = 1; me.catching_up = 1; action; finish() }

/* One option for each ballot, replica or entry. */
#define one(kind, guard, action, n) kind(guard(n), action(n))
#define up_to_1(k, g, a) one(k, g, a, 1)
#define up_to_2(k, g, a) up_to_1(k, g, a) one(k, g, a, 2)
#define up_to_3(k, g, a) up_to_2(k, g, a) one(k, g, a, 3)
#define up_to_4(k, g, a) up_to_3(k, g, a) one(k, g, a, 4)
#define up_to_5(k, g, a) up_to_4(k, g, a) one(k, g, a, 5)
#define up_to_6(k, g, a) up_to_5(k, g, a) one(k, g, a, 6)
#define up_to_9(k, g, a) up_to_6(k, g, a) one(k, g, a, 7) one(k, g, a, 8) one(k, g, a, 9)
#define up_to(n) paste(up_to_, n)
#define for_ballots up_to(BALLOTS)
#define for_replicas(k, g, a) one(k, g, a, 0) up_to_5(k, g, a)
#if LAST_ENTRY <= 4
#define for_entries up_to_4
#elif LAST_ENTRY <= 6
#define for_entries up_to_6
#else
#define for_entries up_to_9
#endif
