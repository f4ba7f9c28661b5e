/*
 * A replicated volume. The owner of its shard runs the server, and each member applies the log to a
 * copy. shard_log.pml shows that an election may be taken as one step.
 * The code is in src/hosting.
 *
 * Bounds, given with -D:
 *   EVENTS    entries of the log: writes, and each election's opening; at most 7
 *   BALLOTS   at most 3
 *   RESTARTS  of a server under the same owner
 *   READS     1 if reads and their leases are searched, and 0 if the standbys' copies are
 *   RESTS     1 if an owner may hand the shard over
 */

#include "checking.pml"

mtype = {
  nothing,
  apply_committed,    /* a standby applies only what is committed */
  apply_matched,      /* ... and only entries that it has matched with the owner's log */
  flush_after_commit, /* the server changes its copy, rows or files, only once the record is committed */
  start_after_tail,   /* a server starts once all that its owner has appended is committed */
  apply_tail,         /* ... and applied to the copy */
  end_with_ballot,    /* a server ends with its owner's ballot, even if that node is elected again */
  reply_after_commit, /* a write is answered once it is committed */
  read_after_commit,  /* ... and so is a read that sees it */
  subjects_in_flight, /* ... by the subjects of all the writes in flight, and not only of the last */
  read_needs_lease,   /* a read is answered under a lease */
  lease_by_quorum,    /* ... which a quorum has confirmed */
  lease_from_asking,  /* ... and which runs from the question, not from the answer */
  successor_waits,    /* a new owner's server answers only a lease's length after it last heard an owner */
  wait_for_voters,    /* ... and after each of its voters did */
  rest_ends_lease,    /* it need not wait if the log has a rest, which an owner appends once the leases that it gave have ended */
  rest_gives_no_lease, /* ... and it has stopped giving any */
  rest_after_wait,    /* ... and its own wait has ended */
  rest_is_latest,     /* ... and which counts only until the next election's opening */
  rest_is_revoked,    /* ... or until the owner appends that it carries on */
  ask_each_time,      /* meanwhile a quorum confirms each read, after the server has made its answer */
  resume_after_commit /* leases are taken again only once the end of the rest is committed */
};

hidden byte copy_is_committed, one_history, shown_write_is_served, shown_write_is_committed;

#define MEMBERS 3
#define QUORUM 2
#define HOLDERS MEMBERS
#include "volumes/history.pml"
#include "volumes/lease.pml"

typedef Member {
  byte promise;
  byte head;
  byte copy;       /* the writes that its disk may have, as a mask */
  /* As an owner, which may not know that it has been replaced: */
  byte ballot;     /* 0 if it is none */
  byte known;      /* the last entry that it knows to be committed */
  bool has_waited;
  bool has_server;
  bool is_resting;  /* from its rest until the end of that is committed */
  byte resumed_at;  /* the entry that ends it, or 0 */
  bool is_leaseless; /* its confirmations give no lease */
  byte memory      /* the writes that its server has */
};
Member member[MEMBERS];

byte ballots = 1;
byte committed;
byte writes; /* the entries that are writes */
byte rests;
byte resumptions;
byte shown;  /* the writes that some answer has shown */
byte restarts;

hidden byte i, best, chosen;

#define me member[m]
#define writes_through(e) (chain[e] & writes)

inline copy_chosen(m) {
  me.copy = me.copy | chosen;
  check(copy_is_committed, covers(chain[committed], me.copy))
}

inline end_server(m) {
  me.has_server = false;
  me.memory = 0;
  drop_lease(m)
}

inline resign(m) {
  me.ballot = 0;
  me.known = 0;
  me.has_waited = false;
  me.is_resting = false;
  me.resumed_at = 0;
  me.is_leaseless = false;
  if
  :: keeps(end_with_ballot) -> end_server(m)
  :: else
  fi
}

/* ---- The log. Entries are numbered as they are made, so a ballot's own follow its opening. */

byte ballot_of[EVENTS + 1] = 1;
#define is_better(e, f) (ballot_of[e] > ballot_of[f] || (ballot_of[e] == ballot_of[f] && e > f))

/* Besides its wait as an owner, each member has one that begins again whenever it hears an owner. */
#define quiet(m) (MEMBERS + (m))
#define from_quiet(before, m, voter) \
  before = (before & ~(1 << (m))) | \
           ((has(before, quiet(m)) || (has(before, quiet(voter)) && keeps(wait_for_voters))) << (m))

inline elect(m, voter) {
  ballots++;
  best = (is_better(member[voter].head, me.head) -> member[voter].head : me.head);
  resign(m);
  resign(voter);
  add_event_after(best);
  printf("%d is elected by %d, and appends %d after %d\n", m, voter, events, best);
  ballot_of[events] = ballots;
  member[voter].promise = ballots;
  me.promise = ballots;
  me.ballot = ballots;
  me.head = events;
  each (i, 0, MEMBERS - 1) {
    from_quiet(lease[i].asked_before, m, voter);
    from_quiet(lease[i].held_before, m, voter)
  }
  each (i, 1, events) {
    if
    :: holds(best, i) && has(rests, i) ->
       me.has_waited = (ballot_of[i] == ballot_of[best] || !keeps(rest_is_latest))
    :: holds(best, i) && has(resumptions, i) && keeps(rest_is_revoked) -> me.has_waited = false
    :: else
    fi
  }
}

#define may_follow(m, o) \
  (member[o].ballot >= member[m].promise && member[o].ballot > 0 && member[m].head != member[o].head)

/* With the owner's own disk, that is a quorum. The owner may hear of it later, or never. */
inline follow(m, o) {
  printf("%d takes the log of %d, through %d\n", m, o, member[o].head);
  resign(m);
  me.promise = member[o].ballot;
  me.head = member[o].head;
  committed = (is_better(me.head, committed) -> me.head : committed)
}

#define may_learn(m, o) \
  (member[o].ballot > 0 && ballot_of[member[m].head] == member[o].ballot && \
   member[m].head > member[o].known)

inline learn(m, o) { member[o].known = me.head }

/* ---- Standbys. The commit mark is an index, and may arrive ahead of the entries. */

#define may_apply(m, o) \
  (!READS && member[m].ballot == 0 && member[o].ballot >= member[m].promise && member[o].ballot > 0)

inline apply(m, o) {
  best = 0;
  each (i, 1, events) {
    if
    :: holds(me.head, i) && (depth[i] <= depth[member[o].known] || !keeps(apply_committed)) &&
       (holds(member[o].head, i) || !keeps(apply_matched)) -> best = i
    :: else
    fi
  }
  printf("%d applies its log through %d\n", m, best);
  chosen = writes_through(best);
  copy_chosen(m)
}

/* ---- The server */

#define is_owner(m) (member[m].ballot > 0 && ballot_of[member[m].known] == member[m].ballot && \
                     (member[m].known > 0 || member[m].ballot == 1))
#define may_start(m) \
  (is_owner(m) && !member[m].has_server && \
   (member[m].known == member[m].head || !keeps(start_after_tail)))

inline start(m) {
  printf("%d starts a server\n", m);
  if
  :: keeps(apply_tail) -> chosen = writes_through(me.known); copy_chosen(m)
  :: else
  fi;
  me.has_server = true;
  me.memory = me.copy
}

#define may_end_wait(m) (member[m].ballot > 0 && !member[m].has_waited)

inline finish_wait(m) {
  me.has_waited = true;
  if
  :: keeps(successor_waits) -> end_wait(m)
  :: else
  fi
}

#define serves(m) (is_owner(m) && member[m].has_server && member[m].has_waited)
#define may_write(m) (is_owner(m) && member[m].has_server && events < EVENTS)

inline write(m) {
  check(one_history, me.memory == writes_through(me.head));
  add_event_after(me.head);
  printf("%d appends the write %d\n", m, events);
  ballot_of[events] = me.ballot;
  writes = writes | (1 << events);
  me.head = events;
  me.memory = me.memory | (1 << events)
}

#define may_flush(m) (!READS && is_owner(m) && member[m].has_server)

inline flush(m) {
  chosen = (keeps(flush_after_commit) -> me.memory & chain[me.known] : me.memory);
  copy_chosen(m)
}

inline show_chosen() {
  check(shown_write_is_committed, covers(chain[committed], chosen));
  shown = shown | chosen
}

#define may_confirm(m) (READS && serves(m))

inline confirm(m) {
  printf("%d confirms its writes\n", m);
  chosen = (keeps(reply_after_commit) -> me.memory & chain[me.known] : me.memory);
  show_chosen()
}

/* Promises only rise, so the members that confirm later would all have done so now. */
#define follows(n, m) (member[n].promise <= member[m].ballot)
#define may_ask(m, n) \
  (READS && is_owner(m) && member[m].has_server && !member[m].is_leaseless && \
   (follows(n, m) || !keeps(lease_by_quorum)))

inline ask(m, n) {
  ask_for_lease(m);
  lease[m].asked_before = (1 << quiet(m)) | (1 << quiet(n))
}

#define may_take(m) lease[m].is_asked
/* A read sees the writes of one subject, or all. Odd and even entries change different subjects. */
#define ODD 170
#define EVEN 85
#define ALL 255
#define remembered(m) \
  (keeps(subjects_in_flight) -> member[m].memory : member[m].memory & (1 << member[m].head))
#define is_confirmed(m) \
  (member[m].is_leaseless && \
   (follows((m + 1) % MEMBERS, m) || follows((m + 2) % MEMBERS, m) || !keeps(ask_each_time)))
#define may_read(m, subject) \
  (READS && serves(m) && (lease[m].is_held || is_confirmed(m) || !keeps(read_needs_lease)) && \
   (covers(chain[member[m].known], (remembered(m) & subject)) || !keeps(read_after_commit)))

inline read(m, subject) {
  printf("%d answers a read of %d\n", m, subject);
  check(shown_write_is_served, covers(me.memory, (shown & subject)));
  chosen = me.memory & subject;
  show_chosen()
}

#define for_subjects(m) \
  step(may_read(m, ODD), read(m, ODD)) step(may_read(m, EVEN), read(m, EVEN)) \
  step(may_read(m, ALL), read(m, ALL))

#define may_crash(m) (member[m].has_server && restarts < RESTARTS)

inline crash(m) {
  printf("the server of %d ends\n", m);
  restarts++;
  end_server(m)
}

/* ---- A planned move. The server goes on until its owner resigns, which any election may follow. */

#define may_stop_leases(m) (RESTS && is_owner(m) && !member[m].is_leaseless)

inline stop_leases(m) {
  printf("%d gives no more leases\n", m);
  me.is_leaseless = true
}

inline append_to(m, kind) {
  add_event_after(me.head);
  ballot_of[events] = me.ballot;
  kind = kind | (1 << events);
  me.head = events
}

#define may_rest(m) \
  (RESTS && is_owner(m) && !member[m].is_resting && events < EVENTS && \
   (member[m].is_leaseless || !keeps(rest_gives_no_lease)) && \
   (member[m].has_waited || !keeps(rest_after_wait)))

inline rest(m) {
  append_to(m, rests);
  printf("%d appends the rest %d\n", m, events);
  me.is_resting = true;
  if
  :: keeps(rest_ends_lease) -> drop_lease(m)
  :: else
  fi
}

#define may_carry_on(m) (member[m].is_resting && member[m].resumed_at == 0 && events < EVENTS)

inline carry_on(m) {
  append_to(m, resumptions);
  printf("%d appends %d, that it carries on\n", m, events);
  me.resumed_at = events
}

#define may_resume(m) \
  (member[m].resumed_at > 0 && (member[m].known >= member[m].resumed_at || !keeps(resume_after_commit)))

inline resume(m) {
  printf("%d gives leases again\n", m);
  me.is_resting = false;
  me.resumed_at = 0;
  me.is_leaseless = false
}

#define may_elect(m, voter) (ballots < BALLOTS && events < EVENTS)
#define pair(guard, action, m, n) step(guard(m, n), action(m, n)) step(guard(n, m), action(n, m))
#define for_pairs(guard, action) \
  pair(guard, action, 0, 1) pair(guard, action, 0, 2) pair(guard, action, 1, 2)

init {
  d_step {
    each (i, 0, MEMBERS - 1) { member[i].promise = 1 }
    member[0].ballot = 1;
    member[0].has_waited = true;
    member[0].has_server = true
  }
end:
  do
  for_pairs(may_elect, elect)
  for_pairs(may_follow, follow)
  for_pairs(may_learn, learn)
  for_pairs(may_apply, apply)
  for_three(may_start, start)
  for_three(may_end_wait, finish_wait)
  for_three(may_write, write)
  for_three(may_flush, flush)
  for_three(may_confirm, confirm)
  for_pairs(may_ask, ask)
  for_three(may_take, take_lease)
  for_subjects(0) for_subjects(1) for_subjects(2)
  for_three(may_crash, crash)
  for_three(may_stop_leases, stop_leases)
  for_three(may_rest, rest)
  for_three(may_carry_on, carry_on)
  for_three(may_resume, resume)
  od
}
