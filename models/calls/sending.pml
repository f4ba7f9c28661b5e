/* The way out: ServerTarget, Gate, Outbox */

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

/* Gate::admit. Without it, a close cancels only once it has passed the gate. */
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

/* Gate's destructor. */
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
