/* Progress. At rest, only a fault, the program or another process could move the owner on. */

#define rightly_waits(n) \
  (is_waiter(n) && !any_before(n, is_open) && !was_cancelled(n) && !other_has_written)

#define may_move(n) (may_send(n) || may_recall(n) || may_drop_read(n) || may_settle(n))
#define is_at_rest \
  (my_link.requests == 0 && !may_receive && !may_commit && !may_wake_on(me.link) && \
   !may_say_farewell && !may_settle_all && \
   !may_move(0) && !may_move(1) && !may_move(2 % CALLS) && !may_move(3 % CALLS))

#define is_held_up_rightly \
  (rightly_waits(0) || rightly_waits(1) || rightly_waits(2 % CALLS) || rightly_waits(3 % CALLS))

inline check_all_have_ended() {
  check(every_call_ends,
        (me.exited -> me.settled == ALL : !any_call(is_open) || is_held_up_rightly))
}
