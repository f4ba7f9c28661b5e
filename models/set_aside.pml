/*
 * One message, and workers who take it, act on it and fail (docs/design/verification.md).
 *
 * A worker's step is logged and replayed, so a crash of its node changes nothing here, except that
 * an operator may then end it without a replay.
 */

#include "checking.pml"

mtype = {
  nothing,
  aside_if_changed,   /* A message is set aside if its taker has changed anything since the take. */
  mark_at_sending,    /* A write counts as a change when it is sent, and not when it is answered. */
  keep_after_close,   /* A close leaves it taken, until a change or the taker's end. */
  keep_from_threads,  /* A take by another of the worker's threads does not return it. */
  aside_at_take,      /* Nor does the taker's own, which sets it aside. */
  aside_if_unknown,   /* It is set aside if its taker was ended with writes in an unreplayed log. */
  aside_at_rebind,    /* And if its server is rebound. */
  delivery_limit      /* And once it has been delivered LIMIT times. */
};

hidden byte acted_on_once, takers_are_bounded;

#define WAITING 0
#define TAKEN 1
#define ASIDE 2
#define DONE 3

byte message = WAITING, holder, deliveries, effects;

inline give_up(is_suspect) {
  skip;
  if
  :: message == TAKEN && holder == _pid ->
     message = ((is_suspect) || keeps(delivery_limit) && deliveries >= LIMIT -> ASIDE : WAITING)
  :: else
  fi
}

inline send() {
  sent = true;
  marked = marked || keeps(mark_at_sending);
  effects++;
  check(acted_on_once, effects == 1)
}

active [WORKERS] proctype worker() {
  bool marked, sent, buffered, closed;

end_idle:
  atomic {
    message == WAITING -> message = TAKEN; holder = _pid; deliveries++;
    check(takers_are_bounded, deliveries <= LIMIT)
  }
  do
  :: atomic { !sent && !buffered -> send() }
  :: atomic { !sent && !buffered -> buffered = true }
  :: atomic { buffered -> buffered = false; send() }
  :: atomic { sent && !marked -> marked = true }                       /* The write is answered. */
  :: atomic { sent && message == TAKEN && holder == _pid -> message = DONE; break }
  :: atomic {
       !closed -> closed = true;
       if
       :: marked || !keeps(keep_after_close) -> give_up(keeps(aside_if_changed) && marked)
       :: else
       fi
     }
  :: atomic { closed && marked -> give_up(keeps(aside_if_changed)) }
  :: atomic { closed -> give_up(keeps(aside_at_take) || marked) }      /* It wants other work. */
  :: atomic { closed && !keeps(keep_from_threads) -> give_up(marked) } /* Another thread does. */
  :: atomic { give_up(keeps(aside_if_changed) && marked); break }      /* It ends. */
  :: atomic { give_up(keeps(aside_if_unknown) && sent); break }        /* It is ended, unreplayed. */
  od
}

active proctype operator() {
end_idle:
  atomic { message == TAKEN -> message = (keeps(aside_at_rebind) -> ASIDE : WAITING) }
}
