/*
 * One process's calls on one handle, as src/process/life, src/calls and src/kit/core carry them.
 * docs/design/verification.md says what is left out, and why each shortcut here allows all that the code
 * can do.
 *
 * The program is any program: each call that it has not yet logged is chosen afresh, as if from a
 * clock reading. Another process makes one write, which also ends any wait.
 *
 * Bounds, given with -D:
 *   CALLS      that the program makes; 2 to 4
 *   FAULTS     takeovers, resumes on the same node, lost connections and server restarts; at most 3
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
  ending_behind_put_off,    /* a process's ending does not pass its calls that are put off */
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

/* Scratch, within one step. */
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

#include "calls/program.pml"
#include "calls/sending.pml"
#include "calls/receiving.pml"
#include "calls/server.pml"
#include "calls/faults.pml"
#include "calls/progress.pml"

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
  for_one(may_serve_early, serve_early, 1)
  for_one(may_serve_early, serve_early, 2)
  for_one(may_serve_early, serve_early, 3)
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
