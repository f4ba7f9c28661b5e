/* ---- Ballots: Replica */

inline resign() {
  if
  :: me.stands ->
     me.stands = false;
     ballot[me.promise].claimed = false;
     ballot[me.promise].leading = false;
     ballot[me.promise].committed = 0;
     ballot[me.promise].end = 0;
     ballot[me.promise].sets = 0;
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
  (b > me.promise && is_proven(me) && (me.sets & in_force[me.head]) && !ballot[b].claimed && \
   (!ballot[b].taken || has(me.took, b) || !keeps(node_in_ballot)))

inline stand(b) {
  printf("%d stands for ballot %d\n", _pid - 1, b);
  raise_promise(b);
  me.stands = true;
  me.took = me.took | bit_of(b);
  ballot[b].taken = true;
  ballot[b].claimed = true;
  ballot[b].sets = in_force[me.head]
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
   (in_force[e] == mine.sets || !keeps(same_sets_for_election)) && \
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
     mine.sets = 0;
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
     chosen = ballot[b].reported;
     printf("ballot %d commits through entry %d\n", b, chosen);
     check(committed_is_never_changed, holds(chosen, committed) || holds(committed, chosen));
     committed = higher(committed, chosen);
     ballot[b].committed = chosen;
     clear_quorum(b)
  :: else
  fi
}
