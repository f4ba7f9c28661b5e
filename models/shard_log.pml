/*
 * One shard's log, as src/store/log keeps it. docs/design/models.md says what is left out, and why
 * each shortcut here allows all that the code can do.
 *
 * Checked: no ballot is led twice; of any two committed logs one is a prefix of the other; and
 * what is committed stays on some disk.
 *
 * Bounds, given with -D:
 *   REPLICAS   nodes, of which the first MEMBERS start in the shard
 *   BALLOTS    at most 4
 *   ENTRIES    for each ballot, its opening entry included
 *   FAULTS     restarts; at most 3
 *   DISKS      what a restart may find: any of INTACT, OLD and WIPED, joined by +
 *   CHANGES    of members, at most 2, whose entries then stand in for the records
 *   MOVES      what a change may be: any of ADD, REMOVE and REPLACE, joined by +
 */

#include "checking.pml"

/* The rules. */
mtype = {
  nothing,
  majority,                 /* a quorum is more than half of the members */
  node_in_ballot,           /* no two nodes take one ballot */
  vote_is_promise,          /* a vote counts only once its promise is synced */
  adopt_best_log,           /* a candidate's log is as good as each voter's */
  ack_needs_promise,        /* a replica that has promised a higher ballot is not counted */
  ack_own_ballot,           /* only entries of the owner's own ballot are counted */
  replace_by_better,        /* entries give way only to the owner's log, or to a better one */
  proof,                    /* a replica that has just started counts for nothing */
  proof_nonce,              /* answers are made after the boot that they prove */
  proof_answers,            /* a proof takes members - quorum + 1 others */
  proof_promise,            /* ... and their highest promise */
  proof_log,                /* ... and their best log */
  proof_whole,              /* a replica that is known to be empty does not answer */
  crash_vectors,            /* a quorum's members agree on each other's boots */
  crash_vectors_equal,      /* ... exactly, since a restart forgets which boots it has seen */
  one_old_disk,             /* assumed of the faults: while a disk is old, no other is lost */
  joint_commit,             /* during a change, a commit needs a quorum of both sets */
  joint_election,           /* ... and so does an election */
  joint_until_committed,    /* a change ends only once its start is committed */
  proof_follows_log         /* a proof is by the members that the log names when it ends */
};

/* The properties. */
hidden byte one_tenure_for_a_ballot, committed_is_never_changed, committed_is_never_lost;

#define bit_of(number) (1 << (number))
#define has(mask, number) (((mask) >> (number)) & 1)
#define higher(a, b) ((a) > (b) -> (a) : (b))

/*
 * Entries are numbered in the order of their positions, so the better log has the greater head.
 * Entry 0 is the head of an empty log.
 */
#define LAST_ENTRY (BALLOTS * ENTRIES)
#define opening_of(b) (((b) - 1) * ENTRIES + 1)
#define ballot_of(e) (((e) + ENTRIES - 1) / ENTRIES)
#define exists(e) (chain[e] != 0)
#define holds(head, e) has(chain[head], e)

short chain[LAST_ENTRY + 1];   /* the entries of the log that ends here, as a mask */
byte in_force[LAST_ENTRY + 1]; /* its sets of members, as a mask: two during a change */

/* A replica names no other, so that states which differ only in their order can be merged. */
typedef Replica {
  unsigned promise : 3;        /* synced, like head and whole */
  unsigned head : 4;
  unsigned whole : 1;
  unsigned nonce : 3;          /* of its boot, or 0 once it is proven */
  unsigned answered : 6;       /* the nonces that it has answered */
  unsigned stands : 1;         /* for its promise, or leads it */
  unsigned took : 5;           /* the ballots that end in its node number */
  unsigned catching_up : 1;
  unsigned sets : 3;           /* those that it is a member of */
  unsigned first_sets : 3;     /* without proof_follows_log: those in force when it started */
  unsigned old : 1;            /* the faults' own notes, until it is proven */
  unsigned wiped : 1;
  /* Masks of ballots, for the quorum that the claimant of each is gathering: */
  unsigned counted : 5;        /* its report is in it, or on its way there */
  unsigned outdated : 5;       /* that report is from an earlier boot */
  unsigned barred : 5          /* its crash vector now differs from that of a counted report */
};
Replica replica[REPLICAS];

typedef Ballot {
  unsigned taken : 1;
  unsigned claimed : 1;        /* somebody stands for it or leads it */
  unsigned leading : 1;
  unsigned led : 1;            /* now, or earlier */
  unsigned gathering : 1;      /* some report is counted */
  unsigned reported : 4;       /* the best head among votes, or the least among acknowledgements */
  unsigned end : 4;            /* the owner's head in memory; its disk follows like any other */
  unsigned committed : 4
};
Ballot ballot[BALLOTS + 1];

/* The highest promise and the best head among the answers to one nonce. */
typedef Answers {
  unsigned promise : 3;
  unsigned head : 4
};
Answers answers[FAULTS + 1];

bit catching_up;
byte faults;
byte changes;
byte committed;                /* the head of the longest log that any owner has called committed */

hidden byte i, set, size, found, enough, wanted, spare, was_catching_up;

#define me replica[_pid - 1]
#define is_proven(r) (r.nonce == 0)
#define quorum_of(members) (keeps(majority) -> (members) / 2 + 1 : ((members) + 1) / 2 - (members) % 2)
#define is_joint(sets) (((sets) & ((sets) - 1)) != 0)
#define newest(sets) ((sets) >= 4 -> 4 : ((sets) >= 2 -> 2 : 1))

/* Ends each step. -DUNSORTED keeps the replicas' numbers, which makes a trail readable. */
inline finish() {
  enough = false;
  each (i, 0, REPLICAS - 1) { enough = enough || holds(replica[i].head, committed) }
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

/* ---- Quorums: Roster::quorum_reaches */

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
   replica_has(3, field, number) + replica_has(4, field, number))
/* More reports than are needed could only rule things out. */
#define is_plenty(reports, needed) (CHANGES == 0 && (reports) >= (needed))

#define may_count(b) (is_proven(me) && !has(me.counted | me.barred, b))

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
    each (i, 0, REPLICAS - 1) {
      size = size + has(replica[i].sets, set);
      found = found + (has(replica[i].sets, set) && has(replica[i].counted, b))
    }
    enough = enough && (!has(wanted, set) || found >= quorum_of(size))
  }
}

/* ---- Ballots: Replica */

inline resign() {
  if
  :: me.stands ->
     me.stands = false;
     ballot[me.promise].claimed = false;
     ballot[me.promise].leading = false;
     ballot[me.promise].committed = 0;
     ballot[me.promise].end = 0;
     clear_quorum(me.promise)
  :: else
  fi
}

inline raise_promise(b) {
  if
  :: (b) > me.promise -> resign(); me.promise = b
  :: else
  fi
}

#define may_stand(b) \
  (b > me.promise && is_proven(me) && !ballot[b].claimed && \
   (!ballot[b].taken || has(me.took, b) || !keeps(node_in_ballot)))

inline stand(b) {
  printf("%d stands for ballot %d\n", _pid - 1, b);
  raise_promise(b);
  me.stands = true;
  me.took = me.took | bit_of(b);
  ballot[b].taken = true;
  ballot[b].claimed = true
}

#define may_vote(b) \
  (ballot[b].claimed && !ballot[b].leading && me.promise <= b && may_count(b) && \
   !is_plenty(replicas_with(counted, b), quorum_of(MEMBERS)))

inline vote(b) {
  printf("%d votes for ballot %d, with head %d\n", _pid - 1, b, me.head);
  if
  :: keeps(vote_is_promise) -> raise_promise(b)
  :: else
  fi;
  count(b);
  ballot[b].reported = higher(ballot[b].reported, me.head)
}

#define append(b, e, previous, new_sets) \
  chain[e] = chain[previous] | bit_of(e); in_force[e] = new_sets; ballot[b].end = e

#define mine ballot[me.promise]

/* The candidate has copied the log that ends at `e`. */
#define may_adopt(e) \
  (e <= LAST_ENTRY && me.stands && !mine.leading && mine.gathering && exists(e) && \
   ballot_of(e) < me.promise && e >= me.head && (me.sets & in_force[e]) && \
   (e >= mine.reported || !keeps(adopt_best_log)))

inline lead_if_elected(e) {
  check_quorum(me.promise, keeps(joint_election), e);
  if
  :: enough && mine.led ->
     printf("%d leads ballot %d a second time\n", _pid - 1, me.promise);
     check(one_tenure_for_a_ballot, false)
  :: enough && !mine.led ->
     printf("%d leads ballot %d, from head %d\n", _pid - 1, me.promise, e);
     mine.led = true;
     clear_quorum(me.promise);
     mine.leading = true;
     append(me.promise, opening_of(me.promise), e, in_force[e])
  :: else
  fi
}

/* ---- The owner: Tenure */

#define may_append (me.stands && mine.leading && mine.end < me.promise * ENTRIES)

inline append_next(new_sets) {
  printf("%d appends entry %d, with sets %d\n", _pid - 1, mine.end + 1, new_sets);
  append(me.promise, mine.end + 1, mine.end, new_sets)
}

#define may_acknowledge(b) \
  (ballot[b].leading && may_count(b) && me.head > ballot[b].committed && \
   (me.promise == b || !keeps(ack_needs_promise)) && \
   (keeps(ack_own_ballot) -> ballot_of(me.head) == b : holds(ballot[b].end, me.head)))

inline acknowledge(b) {
  printf("%d acknowledges entry %d to ballot %d\n", _pid - 1, me.head, b);
  if
  :: !ballot[b].gathering || me.head < ballot[b].reported -> ballot[b].reported = me.head
  :: else
  fi;
  count(b);
  check_quorum(b, keeps(joint_commit), ballot[b].end);
  if
  :: enough ->
     spare = ballot[b].reported;
     printf("ballot %d commits through entry %d\n", b, spare);
     check(committed_is_never_changed, holds(spare, committed) || holds(committed, spare));
     committed = higher(committed, spare);
     ballot[b].committed = spare;
     clear_quorum(b)
  :: else
  fi
}

/* ---- Changes of members: one entry puts both sets in force, and a later one only the new set */

#define ADD 1
#define REMOVE 2
#define REPLACE 4
#define is_member(n) ((replica[n % REPLICAS].sets & in_force[mine.end]) != 0)
#define members_now (is_member(0) + is_member(1) + is_member(2) + \
                     (REPLICAS > 3 && is_member(3)) + (REPLICAS > 4 && is_member(4)))
#define may_change(move) \
  (((MOVES) & move) && may_append && changes < CHANGES && !is_joint(in_force[mine.end]) && \
   mine.committed == mine.end)
#define may_add (may_change(ADD) && members_now < REPLICAS)
/* A lone member believes its disk, so a shard that is to survive an old one keeps two. */
#define may_remove(n) (n < REPLICAS && may_change(REMOVE) && is_member(n) && members_now > 2)
#define may_replace(n) (n < REPLICAS && may_change(REPLACE) && is_member(n) && members_now < REPLICAS)

inline begin_change(leaver, joiners) {
  changes++;
  found = joiners;
  each (i, 0, REPLICAS - 1) {
    if
    :: is_member(i) && i != leaver -> replica[i].sets = replica[i].sets | bit_of(changes)
    :: !is_member(i) && found > 0 -> replica[i].sets = replica[i].sets | bit_of(changes); found--
    :: else
    fi
  }
  printf("%d proposes that %d leaves and %d join\n", _pid - 1, leaver, joiners);
  append_next(in_force[mine.end] | bit_of(changes))
}

#define remove(n) begin_change(n, 0)
#define replace(n) begin_change(n, 1)

#define may_end_change \
  (may_append && is_joint(in_force[mine.end]) && \
   (mine.committed == mine.end || !keeps(joint_until_committed)))

/* ---- Copying a log: Intake. A slice can come from any log that has ever existed. */

/* The log of the ballot that it has promised is better than its own, or holds nothing new. */
#define may_take_from(e) \
  (e <= LAST_ENTRY && exists(e) && !holds(me.head, e) && (e > me.head || !keeps(replace_by_better)))

inline take_from(e) {
  raise_promise(ballot_of(e));
  spare = 1;
  do
  :: holds(e, spare) && !holds(me.head, spare) -> break
  :: else -> spare++
  od;
  printf("%d takes entry %d from the log with head %d\n", _pid - 1, spare, e);
  me.head = spare
}

/* ---- Proof */

#define answers_needed(members) ((members) - quorum_of(members) + keeps(proof_answers))

#define may_answer(n) \
  (n < REPLICAS && n != _pid - 1 && !is_proven(replica[n]) && \
   !has(me.answered, replica[n].nonce) && (me.whole || !keeps(proof_whole)) && \
   !is_plenty(replicas_with(answered, replica[n].nonce), answers_needed(MEMBERS)))

inline report_to(to_nonce) {
  me.answered = me.answered | bit_of(to_nonce);
  answers[to_nonce].promise = higher(answers[to_nonce].promise, me.promise);
  answers[to_nonce].head = higher(answers[to_nonce].head, me.head)
}

inline answer(n) {
  printf("%d answers %d with promise %d and head %d\n", _pid - 1, n, me.promise, me.head);
  report_to(replica[n].nonce);
  if
  :: keeps(crash_vectors) -> me.barred = me.barred | (replica[n].outdated & ~me.counted)
  :: else
  fi;
  /* Replica::on_session: a claimant that learns of a new boot drops the old one's report. */
  if
  :: me.stands && has(replica[n].outdated, me.promise) -> clear_quorum(me.promise)
  :: else
  fi
}

#define may_answer_early \
  (!keeps(proof_nonce) && faults < FAULTS && me.whole && !has(me.answered, faults + 1))

inline forget_answers() {
  answers[me.nonce].promise = 0;
  answers[me.nonce].head = 0;
  each (i, 0, REPLICAS - 1) { replica[i].answered = replica[i].answered & ~bit_of(me.nonce) }
  me.nonce = 0;
  me.first_sets = 0
}

#define proving_sets (keeps(proof_follows_log) -> in_force[me.head] : me.first_sets)
/* A step that turns out not to be possible must not end a replica's turn. */
#define stay_busy() catching_up = was_catching_up; me.catching_up = was_catching_up

#define may_try_proof \
  (!is_proven(me) && (me.head >= answers[me.nonce].head || !keeps(proof_log)))

inline prove_if_answered() {
  enough = true;
  each (set, 0, CHANGES) {
    size = 0;
    found = 0;
    each (i, 0, REPLICAS - 1) {
      size = size + has(replica[i].sets, set);
      found = found + (has(replica[i].sets, set) && i != _pid - 1 &&
                       has(replica[i].answered, me.nonce))
    }
    enough = enough && (!has(proving_sets, set) || found >= answers_needed(size))
  }
  if
  :: enough ->
     printf("%d is proven\n", _pid - 1);
     spare = (keeps(proof_promise) -> answers[me.nonce].promise : 0);
     raise_promise(spare);
     forget_answers();
     me.whole = true;
     me.old = false;
     me.wiped = false
  :: else -> stay_busy()
  fi
}

/* ---- Faults */

#define INTACT 1
#define OLD 2
#define WIPED 4
#define may_fail(disk) (faults < FAULTS && ((DISKS) & disk))

inline restart() {
  resign();
  forget_answers();
  faults++;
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

/*
 * Nobody can tell that a replica has taken entries until it next reports, and it could as well take
 * them just before. So once it takes any, only it moves, until it has reported.
 */
#define its_turn (!catching_up || me.catching_up)
#define has_audience (!is_proven(me) || any_ballot(awaits_me) || any_replica(may_answer))
#define awaits_me(b) (b <= BALLOTS && ballot[b % (BALLOTS + 1)].claimed && (b >= me.promise || !keeps(ack_needs_promise)) && may_count(b))
#define any_ballot(t) (t(1) || t(2) || t(3) || t(4))
#define any_replica(t) (t(0) || t(1) || t(2) || t(3) || t(4))
#define step(guard, action) :: d_step { !catching_up && guard -> action; finish() }
#define report(guard, action) \
  :: d_step { its_turn && guard -> was_catching_up = catching_up; \
              catching_up = 0; me.catching_up = 0; action; finish() }
#define catch_up(guard, action) \
  :: d_step { its_turn && has_audience && guard -> catching_up = 1; me.catching_up = 1; action; finish() }

#define one(kind, guard, action, n) kind(guard(n), action(n))
#define up_to_1(k, g, a) one(k, g, a, 1)
#define up_to_2(k, g, a) up_to_1(k, g, a) one(k, g, a, 2)
#define up_to_3(k, g, a) up_to_2(k, g, a) one(k, g, a, 3)
#define up_to_4(k, g, a) up_to_3(k, g, a) one(k, g, a, 4)
#define up_to_6(k, g, a) up_to_4(k, g, a) one(k, g, a, 5) one(k, g, a, 6)
#define up_to_9(k, g, a) up_to_6(k, g, a) one(k, g, a, 7) one(k, g, a, 8) one(k, g, a, 9)
#define up_to(n) paste(up_to_, n)
#define for_ballots up_to(BALLOTS)
#define for_replicas(k, g, a) one(k, g, a, 0) up_to_4(k, g, a)
#if LAST_ENTRY <= 4
#define for_entries up_to_4
#elif LAST_ENTRY <= 6
#define for_entries up_to_6
#else
#define for_entries up_to_9
#endif

proctype Node() {
end:
  do
  for_ballots(step, may_stand, stand)
  for_ballots(report, may_vote, vote)
  one(step, may_adopt, lead_if_elected, 0)
  for_entries(step, may_adopt, lead_if_elected)
  for_entries(catch_up, may_take_from, take_from)
  for_ballots(report, may_acknowledge, acknowledge)
#if CHANGES > 0
  step(may_add, begin_change(-1, 1))
  for_replicas(step, may_remove, remove)
  for_replicas(step, may_replace, replace)
  step(may_end_change, append_next(newest(in_force[mine.end])))
#else
  step(may_append, append_next(in_force[mine.end]))
#endif
#if FAULTS > 0
  for_replicas(report, may_answer, answer)
  report(may_answer_early, report_to(faults + 1))
  report(may_try_proof, prove_if_answered())
  step(may_fail(INTACT), printf("%d restarts\n", _pid - 1); restart())
  step(may_fail(OLD), lose_disk_if_allowed(false))
  step(may_fail(WIPED), lose_disk_if_allowed(true))
#endif
  od
}

/*
 * The shard starts with an owner at ballot 1, and entry 0 stands for all that came before. A node
 * that may join has caught up so far, and has been proven.
 */
init {
  atomic {
    d_step {
      chain[0] = 1;
      in_force[0] = 1;
      each (i, 0, REPLICAS - 1) {
        replica[i].sets = i < MEMBERS;
        replica[i].whole = true;
        replica[i].promise = 1
      }
      replica[0].stands = true;
      replica[0].took = bit_of(1);
      ballot[1].taken = true;
      ballot[1].claimed = true;
      ballot[1].leading = true;
      ballot[1].led = true
    }
    do
    :: _nr_pr <= REPLICAS -> run Node()
    :: else -> break
    od
  }
}
