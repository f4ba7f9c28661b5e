/*
 * One process's calls on one handle, as src/process/life, src/calls and src/kit/core carry them.
 * docs/design/models.md says what is left out, and why each shortcut here allows all that the code
 * can do. The properties are the names given to `check`.
 *
 * The program is any program: each call that it has not yet logged is chosen afresh, as if from a
 * clock reading. Another process makes one write, which also ends any wait.
 *
 * Bounds, given with -D:
 *   CALLS      that the program makes
 *   FAULTS     in all: takeovers, resumes on the same node, lost connections and server restarts
 *   WAITS      1 if a call may wait at the server
 *   CANCELS    by the program
 *   EXITS      1 if the program may exit with calls outstanding
 */

#include "checking.pml"

/* The rules. */
mtype = {
  nothing,
  replay,                   /* a new life goes through the log before it chooses anything */
  write_after_commit,       /* a write leaves only once its causes are committed */
  cancel_after_commit,      /* ... and so does a cancel */
  write_after_reads,        /* a write waits for the results of earlier reads on its handle */
  write_after_reads_commit, /* ... and for their commit */
  read_in_order,            /* a read keeps its place on its handle */
  resend,                   /* unanswered calls are sent again on each new connection */
  resend_in_order,          /* ... in their first order */
  hold_behind_waiter,       /* calls behind one that may wait stay in the client */
  close_cancels_waiter,     /* a close cancels such a call */
  cancel_before_gate,       /* ... even while the gate holds the close back */
  settle_after_commit,      /* a record is freed only once its outcome is committed */
  farewell_after_commit,    /* a process's records are freed only once its end is committed */
  mark_until_close,         /* a handle's high-water mark outlives its records */
  repeat_from_record,       /* a repeat gets the recorded outcome */
  record_with_effect,       /* the record is synced together with the effect */
  reply_after_sync,         /* ... before the reply leaves */
  record_cancel,            /* a cancelled write gets a record like any other */
  fence_ballots,            /* a server refuses a shard's older ballots */
  fence_connections,        /* ... and its older connections */
  fence_waiters,            /* ... also when it wakes a waiting call */
  fence_on_settle,          /* a settle raises the fence too */
  fence_saved               /* the fence is synced with each change */
};

/* The properties. */
hidden byte one_history, at_most_once, writes_in_order, repeat_is_original, read_in_its_place,
            exposed_read_stays, cancelled_on_request, no_false_gap, no_false_mismatch,
            no_false_fence, every_call_ends;

#define each_call(i) each (i, 0, CALLS - 1)

/* Operations. The last three are messages that are no calls of the program. */
#define READ 1
#define WRITE 2
#define WAITING_WRITE 3
#define CLOSE 4
#define CANCEL 5
#define SETTLE 6
#define END_PROCESS 7
#define is_write(op) ((op) >= WRITE && (op) <= CLOSE)

/* An outcome is one of these, or else 1 + the number of changes that the data has seen. */
#define CANCELLED 13
#define FENCED 14
#define MISMATCH 15

/* How far a fact has got. */
#define MADE 1
#define COMMITTED 2

typedef Call {
  /* In the image: CallTable. */
  unsigned op : 3;
  unsigned sequence : 3;       /* a read names the write before it */
  unsigned outcome : 4;
  unsigned started : 2;        /* each of these three is 0, MADE or COMMITTED */
  unsigned answered : 2;
  unsigned cancelled : 2;
  /* In the client: Outbox. */
  unsigned sent : 1;           /* on the present connection */
  unsigned recalled : 1        /* its cancel is on that connection too */
};

typedef Life {
  Call call[CALLS];
  unsigned runs : 1;
  unsigned ballot : 3;
  unsigned link : 3;           /* its connection, whose number this is too */
  unsigned exited : 2;
  unsigned ending : 2;         /* of its END_PROCESS: 0, SENT or ANSWERED */
  unsigned settled : 3         /* the last sequence that it has settled; 7 for the ending */
};
#define SENT 1
#define ANSWERED 2
#define ALL 7

/* The log is the COMMITTED part of the owner's life. A zombie carries on, and commits nothing. */
#define OWNER 0
#define ZOMBIE 1
Life life[2];

typedef Message {
  unsigned op : 3;
  unsigned ticket : 2;         /* the call's place in the program */
  unsigned sequence : 3;
  unsigned flag : 1;           /* a call is cancelled, a cancel abandons, or a settle is closed */
  unsigned wanted : 1;         /* the life that sent it is still there to take the answer */
  unsigned outcome : 4
};

/* A client waits while a link holds CALLS messages. Withdrawing calls may add to those. */
#define QUEUE (CALLS + 2)
typedef Link {
  Message request[QUEUE];
  Message reply[CALLS + 1];
  Message waiter;              /* Waiters: at most one, since later calls stay in the client */
  unsigned ballot : 3;
  unsigned requests : 4;
  unsigned replies : 3
};
#define LINKS (FAULTS + 1)
Link link[LINKS];
byte links;

typedef Volume {
  byte fence;
  byte mark;
  byte record[CALLS + 1];      /* outcomes, by sequence */
  byte fingerprint[CALLS + 1];
  byte changes;
  byte completed;              /* the writes that have an outcome, as a mask */
  byte own_changes             /* the calls that have had an effect, as a mask */
};
Volume memory, disk;
bit other_has_written;

byte faults = FAULTS, cancels = CANCELS, exits = EXITS, other_writes = 1;

/* What the world has seen, by the call's place in the program. */
byte exposed_op[CALLS], exposed_read[CALLS], first_outcome[CALLS];

hidden byte i, j, possible, outcome, speaker;
hidden Message message;

/* Promela cannot assign a whole structure. */
#define copy(to, from) c_code { to = from; }
#define clear(what) c_code { memset(&what, 0, sizeof what); }

inline clear_message(m) {
  m.op = 0; m.ticket = 0; m.sequence = 0; m.flag = 0; m.wanted = 0; m.outcome = 0
}

inline copy_message(to, from) {
  to.op = from.op; to.ticket = from.ticket; to.sequence = from.sequence;
  to.flag = from.flag; to.wanted = from.wanted; to.outcome = from.outcome
}

/* Moves the first of a queue into `message`. */
#define pop(queue, length) \
  copy_message(message, queue[0]); length--; \
  each (i, 1, length) { copy_message(queue[i - 1], queue[i]) } \
  clear_message(queue[length])

/* ---- The program and its log: World, Tape, Recorder */

#define me life[who]
#define my_link link[me.link]
#define is_live (me.runs && !me.exited)
#define has_room (my_link.requests < CALLS)
#define is_open(n) (me.call[n].started && !me.call[n].answered)

/* Whether `test` holds for any of the first `n` calls. */
#define any_before(n, test) \
  ((n > 0 && test(0)) || (n > 1 && test(1 % CALLS)) || (n > 2 && test(2 % CALLS)) || \
   (n > 3 && test(3 % CALLS)))
#define any_call(test) (test(0) || test(1) || test(2 % CALLS) || test(3 % CALLS))

#define is_close(n) (me.call[n].op == CLOSE)
#define is_unstarted(n) (!me.call[n].started)
#define may_start (is_live && any_call(is_unstarted) && !any_call(is_close))
/* What a zombie can no longer commit never leaves, unless it is a read. */
#define may_start_write (may_start && who == OWNER)

inline start(operation) {
  i = 0;
  j = 0;
  do
  :: me.call[i].started -> j = me.call[i].sequence; i++
  :: else -> break
  od;
  printf("life %d starts call %d, with operation %d\n", who, i, operation);
  me.call[i].op = operation;
  me.call[i].sequence = j + is_write(operation);
  me.call[i].started = MADE
}

#define may_cancel(n) \
  (is_live && who == OWNER && cancels > 0 && is_open(n) && !me.call[n].cancelled && !is_close(n))

inline cancel(n) {
  printf("life %d cancels call %d\n", who, n);
  cancels--;
  me.call[n].cancelled = MADE
}

/* World::has_writes_outstanding. `perdure kill` does not even wait for those. */
#define may_exit (is_live && who == OWNER && exits > 0)

inline exit_program() {
  printf("life %d exits\n", who);
  exits--;
  me.exited = MADE
}

#define commit_fact(fact) fact = (fact -> COMMITTED : 0)
#define has_news(n) \
  (me.call[n].started == MADE || me.call[n].answered == MADE || me.call[n].cancelled == MADE)
#define may_commit (who == OWNER && (me.exited == MADE || any_call(has_news)))

inline commit() {
  printf("the log commits\n");
  each_call (i) {
    commit_fact(me.call[i].started);
    commit_fact(me.call[i].answered);
    commit_fact(me.call[i].cancelled)
  }
  commit_fact(me.exited)
}

/* ---- The way out: Gate, Courier, OrderedSession, Outbox */

#define is_past(fact, rule) (fact == COMMITTED || (fact == MADE && !keeps(rule)))
#define holds_writes_back(n) \
  (keeps(write_after_reads) && me.call[n].op == READ && \
   !is_past(me.call[n].answered, write_after_reads_commit))
#define passes_gate(n) \
  (me.call[n].op == READ || \
   (is_past(me.call[n].started, write_after_commit) && !any_before(n, holds_writes_back)))
#define is_unsent(n) (is_open(n) && !me.call[n].sent)
#define is_waiter(n) (is_open(n) && me.call[n].op == WAITING_WRITE)
#define may_overtake(n) \
  (me.call[n].op == READ -> !keeps(read_in_order) : !keeps(resend_in_order) && exposed_op[n])

#define may_send(n) \
  (is_live && has_room && is_unsent(n) && passes_gate(n) && \
   (!any_before(n, is_unsent) || may_overtake(n)) && \
   (!any_before(n, is_waiter) || !keeps(hold_behind_waiter)))

#define close_has_come(n) \
  (is_close(n) && me.call[n].started == COMMITTED && \
   (keeps(cancel_before_gate) || !any_before(n, holds_writes_back)))
#define is_cancelled(n) \
  (is_past(me.call[n].cancelled, cancel_after_commit) || \
   (keeps(close_cancels_waiter) && me.call[n].op == WAITING_WRITE && any_call(close_has_come)))

inline post(operation, n, sequence_number, is_flagged) {
  my_link.request[my_link.requests].op = operation;
  my_link.request[my_link.requests].ticket = n;
  my_link.request[my_link.requests].sequence = sequence_number;
  my_link.request[my_link.requests].flag = is_flagged;
  my_link.request[my_link.requests].wanted = operation != CANCEL && operation != SETTLE;
  my_link.requests++
}

/* Whatever leaves the node may take effect, so it exposes itself and each read that led to it. */
inline expose(n) {
  check(one_history, exposed_op[n] == 0 || exposed_op[n] == me.call[n].op);
  exposed_op[n] = me.call[n].op;
  each (i, 0, n - 1) {
    if
    :: me.call[i].op == READ && me.call[i].answered -> exposed_read[i] = me.call[i].outcome
    :: else
    fi
  }
}

/* A cancel that has passed the gate may yet be too late to mark the call itself. */
inline send(n, is_marked) {
  printf("life %d sends call %d on link %d\n", who, n, me.link);
  if
  :: is_write(me.call[n].op) -> expose(n)
  :: else
  fi;
  post(me.call[n].op, n, me.call[n].sequence, is_marked);
  me.call[n].sent = true;
  me.call[n].recalled = is_marked
}

#define may_send_marked(n) (may_send(n) && is_write(me.call[n].op) && is_cancelled(n))
#define send_marked(n) send(n, true)
#define send_unmarked(n) send(n, false)

#define may_recall(n) \
  (is_live && has_room && is_waiter(n) && me.call[n].sent && !me.call[n].recalled && \
   is_cancelled(n))

inline recall(n) {
  printf("life %d sends the cancel of call %d\n", who, n);
  post(CANCEL, n, 0, false);
  me.call[n].recalled = true
}

inline note_answer(n, given) {
  me.call[n].outcome = given;
  me.call[n].answered = MADE;
  me.call[n].sent = false;
  me.call[n].recalled = false
}

/* A read has no effect, so it ends without the server's word. */
#define may_drop_read(n) (is_live && is_open(n) && me.call[n].op == READ && is_cancelled(n))

inline drop_read(n) {
  printf("life %d gives up read %d\n", who, n);
  note_answer(n, CANCELLED)
}

#define may_settle(n) \
  (is_live && has_room && is_write(me.call[n].op) && \
   is_past(me.call[n].answered, settle_after_commit) && me.call[n].sequence > me.settled)

inline settle(n) {
  printf("life %d settles call %d\n", who, n);
  post(SETTLE, 0, me.call[n].sequence, is_close(n));
  me.settled = me.call[n].sequence
}

inline stop_listening(to) {
  each (i, 0, QUEUE - 1) { link[to].request[i].wanted = false }
  each (i, 0, CALLS) { clear_message(link[to].reply[i]) }
  link[to].replies = 0;
  link[to].waiter.wanted = false
}

/* OrderedSession's destructor. */
inline withdraw_calls() {
  stop_listening(me.link);
  each_call (j) {
    if
    :: is_waiter(j) && me.call[j].sent -> post(CANCEL, j, 0, true)
    :: else
    fi;
    me.call[j].sent = false;
    me.call[j].recalled = false
  }
}

/* node::Farewell */
#define may_say_farewell \
  (me.runs && has_room && is_past(me.exited, farewell_after_commit) && !me.ending)

inline say_farewell() {
  printf("life %d says farewell\n", who);
  withdraw_calls();
  post(END_PROCESS, 0, 0, false);
  me.ending = SENT
}

#define may_settle_all (me.runs && has_room && me.ending == ANSWERED && me.settled != ALL)

inline settle_all() {
  printf("life %d settles everything\n", who);
  post(SETTLE, 0, 0, true);
  me.settled = ALL
}

/* ---- The way back */

inline stop_zombie() {
  withdraw_calls();
  clear(now.life[1])
}

#define was_cancelled(n) (me.call[n].cancelled || (me.call[n].op == WAITING_WRITE && any_call(is_close)))

inline check_outcome(n) {
  if
  :: me.call[n].op == READ ->
     check(exposed_read_stays,
           who == ZOMBIE || exposed_read[n] == 0 || exposed_read[n] == message.outcome)
  :: else ->
     check(repeat_is_original, first_outcome[n] == 0 || first_outcome[n] == message.outcome);
     first_outcome[n] = message.outcome;
     check(cancelled_on_request, who == ZOMBIE || message.outcome != CANCELLED || was_cancelled(n))
  fi
}

#define may_receive (me.runs && my_link.replies > 0)

inline receive() {
  pop(my_link.reply, my_link.replies);
  printf("life %d gets outcome %d for call %d\n", who, message.outcome, message.ticket);
  check(no_false_fence, who == ZOMBIE || message.outcome != FENCED);
  if
  :: message.outcome == FENCED -> stop_zombie()
  :: message.outcome != FENCED && message.op == END_PROCESS -> me.ending = ANSWERED
  :: message.outcome != FENCED && message.op != END_PROCESS && is_live && is_open(message.ticket) ->
     check(no_false_mismatch, message.outcome != MISMATCH);
     if
     :: message.outcome != MISMATCH ->
        check_outcome(message.ticket);
        note_answer(message.ticket, message.outcome)
     :: else
     fi
  :: else
  fi
}

/* ---- The server: Engine, Executor, Records. Each step is a batch of its own. */

#define the_link link[number]

inline sync() {
  if
  :: keeps(reply_after_sync) -> copy(now.disk, now.memory)
  :: else
  fi
}

inline answer(given) {
  printf("the server answers call %d on link %d with %d\n", message.ticket, number, given);
  if
  :: message.wanted ->
     the_link.reply[the_link.replies].op = (message.op == END_PROCESS -> END_PROCESS : 0);
     the_link.reply[the_link.replies].ticket = message.ticket;
     the_link.reply[the_link.replies].outcome = given;
     the_link.replies++
  :: else
  fi
}

/* Sets `possible` if no newer speaker has been heard. */
inline pass_fence() {
  speaker = the_link.ballot * 8 + number;
  memory.fence = (speaker > memory.fence -> speaker : memory.fence);
  possible = speaker == memory.fence ||
             (the_link.ballot < memory.fence / 8 -> !keeps(fence_ballots) : !keeps(fence_connections))
}

#define is_later(calls) ((calls) >> message.ticket > 1)

inline run_read() {
  if
  :: message.wanted && the_link.ballot == life[OWNER].ballot ->
     j = 0;
     each (i, 0, message.ticket) { j = j | is_write(life[OWNER].call[i].op) << i }
     check(read_in_its_place, memory.completed == j)
  :: else /* Its answer can never be committed. */
  fi;
  answer(memory.changes + 1)
}

inline run_write() {
  if
  :: message.flag && message.op != CLOSE -> outcome = CANCELLED
  :: else ->
     check(at_most_once, (memory.own_changes >> message.ticket & 1) == 0);
     check(writes_in_order, !is_later(memory.own_changes));
     memory.own_changes = memory.own_changes | 1 << message.ticket;
     memory.changes++;
     outcome = memory.changes + 1
  fi;
  memory.completed = memory.completed | 1 << message.ticket;
  if
  :: outcome != CANCELLED || keeps(record_cancel) ->
     memory.mark = (message.sequence > memory.mark -> message.sequence : memory.mark);
     memory.record[message.sequence] = outcome;
     memory.fingerprint[message.sequence] = message.op
  :: else
  fi;
  sync();
  answer(outcome)
}

#define turn (memory.mark + is_write(message.op))
#define is_recorded (is_write(message.op) && memory.fingerprint[message.sequence] == message.op)
#define must_wait (message.op == WAITING_WRITE && !message.flag && !other_has_written)

inline judge() {
  /* A gap makes the server condemn its volume. */
  check(no_false_gap, message.sequence <= turn);
  if
  :: message.sequence < turn && !is_recorded -> answer(MISMATCH)
  :: message.sequence < turn && is_recorded && keeps(repeat_from_record) ->
     answer(memory.record[message.sequence])
  :: else ->
     if
     :: message.op == READ -> run_read()
     :: must_wait -> copy_message(the_link.waiter, message)
     :: else -> run_write()
     fi
  fi
}

inline end_process() {
  each (i, 0, FAULTS) { link[i].waiter.flag = link[i].waiter.op != 0 }
  answer(1)
}

inline free_records() {
  if
  :: keeps(fence_on_settle) -> pass_fence()
  :: else
  fi;
  each (i, 1, CALLS) {
    if
    :: message.flag || i <= message.sequence -> memory.record[i] = 0; memory.fingerprint[i] = 0
    :: else
    fi
  }
  if
  :: memory.mark && (message.flag || message.sequence == memory.mark && !keeps(mark_until_close)) ->
     memory.mark = 0;
     sync()
  :: else
  fi
}

inline serve() {
  pop(the_link.request, the_link.requests);
  if
  :: message.op == SETTLE -> free_records()
  :: message.op == CANCEL ->
     if
     :: the_link.waiter.op && message.flag -> clear_message(the_link.waiter)
     :: the_link.waiter.op && !message.flag && the_link.waiter.ticket == message.ticket ->
        the_link.waiter.flag = true
     :: else
     fi
  :: else ->
     pass_fence();
     if
     :: !possible -> answer(FENCED)
     :: possible && message.op == END_PROCESS -> end_process()
     :: else -> judge()
     fi
  fi
}

#define may_wake_on(n) \
  (link[n].waiter.op && \
   (other_has_written || link[n].waiter.flag || link[n].waiter.sequence != memory.mark + 1))

inline wake() {
  copy_message(message, the_link.waiter);
  clear_message(the_link.waiter);
  pass_fence();
  if
  :: !possible && keeps(fence_waiters) -> answer(FENCED)
  :: else -> judge()
  fi
}

/* Only a read or a waiting call can tell, so it may as well come just before one. */
#define would_notice(n) \
  (link[n].waiter.op || link[n].request[0].op == READ || link[n].request[0].op == WAITING_WRITE)
#define may_write_as_other \
  (other_writes > 0 && (would_notice(0) || would_notice(1 % LINKS) || would_notice(2 % LINKS) || \
                        would_notice(3 % LINKS)))

inline write_as_other() {
  printf("another process writes\n");
  other_writes = 0;
  other_has_written = true;
  memory.changes++;
  sync()
}

/* ---- Faults */

/* Outbox::rewind */
inline rewind() {
  each_call (j) {
    me.call[j].sent = me.call[j].sent && !keeps(resend);
    me.call[j].recalled = false
  }
  me.ending = (me.ending == SENT -> 0 : me.ending);
  me.settled = 0
}

inline open_link() {
  links++;
  me.link = links;
  my_link.ballot = me.ballot
}

/* What was on its way to the server may still arrive. */
inline lose_link() {
  printf("life %d loses link %d\n", who, me.link);
  stop_listening(me.link);
  open_link();
  rewind()
}

#define keep_fact(fact) fact = (fact == COMMITTED && keeps(replay) -> COMMITTED : 0)

/* A checkpoint and the log after it give the image as it was at the last commit. */
inline restore() {
  each_call (j) {
    keep_fact(me.call[j].started);
    keep_fact(me.call[j].answered);
    keep_fact(me.call[j].cancelled);
    me.call[j].op = (me.call[j].started -> me.call[j].op : 0);
    me.call[j].sequence = (me.call[j].started -> me.call[j].sequence : 0);
    me.call[j].outcome = (me.call[j].answered -> me.call[j].outcome : 0);
    me.call[j].sent = false;
    me.call[j].recalled = false
  }
  keep_fact(me.exited);
  me.ending = 0;
  me.settled = 0
}

inline resume_here() {
  printf("the process is resumed on the same node\n");
  withdraw_calls();
  restore()
}

/* The old owner may have crashed, in which case it simply never moves again. */
inline take_over() {
  printf("another node takes the shard over\n");
  if
  :: life[ZOMBIE].runs -> stop_listening(life[ZOMBIE].link)
  :: else
  fi;
  copy(now.life[1], now.life[0]);
  me.ballot++;
  open_link();
  restore()
}

/* Each life connects again. Nothing is left of its old link, so the model uses that again. */
inline restart_server() {
  printf("the server restarts\n");
  copy(now.memory, now.disk);
  if
  :: !keeps(fence_saved) -> memory.fence = 0
  :: !keeps(record_with_effect) ->
     memory.mark = 0;
     each (i, 1, CALLS) { memory.record[i] = 0; memory.fingerprint[i] = 0 }
  :: else
  fi;
  each (i, 0, FAULTS) {
    j = link[i].ballot;
    clear(now.link[i]);
    link[i].ballot = j
  }
  each (who, OWNER, ZOMBIE) { rewind() }
  who = OWNER
}

/* ---- Progress: a state in which only faults, cancels and other processes could change things */

#define rightly_waits(n) \
  (is_waiter(n) && !any_before(n, is_open) && !was_cancelled(n) && !other_has_written)

#define may_move(n) (may_send(n) || may_recall(n) || may_drop_read(n) || may_settle(n))
#define is_at_rest \
  (my_link.requests == 0 && !may_receive && !may_commit && !may_wake_on(me.link) && \
   !may_say_farewell && !may_settle_all && \
   !may_move(0) && !may_move(1) && !may_move(2 % CALLS) && !may_move(3 % CALLS))

inline check_all_have_ended() {
  check(every_call_ends,
        (me.exited -> me.settled == ALL : !any_call(is_open) || rightly_waits(0) || rightly_waits(1) ||
                                          rightly_waits(2 % CALLS) || rightly_waits(3 % CALLS)))
}

#define step(guard, action) :: d_step { guard -> action }
#define fault(guard, action) step(faults > 0 && guard, faults--; action)
#define for_one(guard, action, n) step(guard(n), action(n))
#define for_2(guard, action) for_one(guard, action, 0) for_one(guard, action, 1)
#define for_3(guard, action) for_2(guard, action) for_one(guard, action, 2)
#define for_4(guard, action) for_3(guard, action) for_one(guard, action, 3)
#define for_first(count) paste(for_, count)
#define for_calls for_first(CALLS)

proctype Client(byte who) {
end:
  do
  step(may_start, start(READ))
  step(may_start_write, start(WRITE))
  step(may_start_write && WAITS, start(WAITING_WRITE))
  step(may_start_write, start(CLOSE))
  for_calls(may_cancel, cancel)
  step(may_exit, exit_program())
  step(may_commit, commit())
  for_calls(may_send, send_unmarked)
  for_calls(may_send_marked, send_marked)
  for_calls(may_recall, recall)
  for_calls(may_drop_read, drop_read)
  for_calls(may_settle, settle)
  step(may_say_farewell, say_farewell())
  step(may_settle_all, settle_all())
  step(may_receive, receive())
  fault(me.runs, lose_link())
  fault(who == OWNER, resume_here())
  fault(who == OWNER, take_over())
  od
}

proctype Server(byte number) {
end:
  do
  step(the_link.requests > 0, serve())
  step(may_wake_on(number), wake())
  od
}

init {
  byte who = OWNER;
  atomic {
    me.runs = true;
    run Client(OWNER);
    run Client(ZOMBIE);
    do
    :: _nr_pr < FAULTS + 4 -> run Server(_nr_pr - 3)
    :: else -> break
    od
  }
end:
  do
  step(may_write_as_other, write_as_other())
  fault(true, restart_server())
  step(is_at_rest, check_all_have_ended())
  od
}
