/*
 * Two processes each pay an invoice under one file lock, if it is unpaid. The first one's node, its
 * messages and the ledger may each stand still for any time. Its lock has a term or none
 * (docs/design/verification.md).
 */

#include "checking.pml"

mtype = {
  nothing,
  check_deadline,     /* The ledger does not run a write whose deadline has come. */
  count_from_sending, /* A renewal vouches for a term from when it was sent. */
  void_when_lost,     /* A write is not sent again once its lock is lost. */
  fence_output,       /* Under a term, output waits for a renewal that is recent enough. */
  await_strays        /* An exit keeps the lock until its write is answered. */
};

hidden byte paid_once, prints_as_holder;

#define TERM 2

byte now;
/* The lock's server. */
bool first_holds = true;
bool has_term;
byte expires = TERM;
/* The first one's transfer: its deadline while it is on its way, or 0. */
byte deadline;
bool is_answered;
byte paid;

inline pay() { paid++; check(paid_once, paid == 1) }

active proctype clock() {
end_of_time:
  do
  :: atomic { now < TICKS -> now++ }
  od
}

active proctype first() {
  byte sent_at;
  bool stands;

  if
  :: has_term = true
  :: skip
  fi;
  do
  :: deadline == 0 && !is_answered ->
     sent_at = now;
     atomic { stands = first_holds; expires = now + TERM };
     if
     :: !stands && keeps(void_when_lost) -> break
     :: else -> deadline = (keeps(count_from_sending) -> sent_at : now) + TERM
     fi
  :: atomic {
       stands && (!has_term || now < sent_at + TERM || !keeps(fence_output)) ->
       check(prints_as_holder, first_holds)
     }
  :: deadline == 0 || !keeps(await_strays) -> break
  od;
  first_holds = false
}

active proctype ledger() {
end_idle:
  do
  :: atomic {
       deadline != 0 ->
       if
       :: now < deadline || !keeps(check_deadline) -> is_answered = true; pay()
       :: else
       fi;
       deadline = 0
     }
  od
}

active proctype second() {
end_waiting:
  atomic { !first_holds || has_term && now >= expires -> first_holds = false };
  if
  :: paid == 0 -> atomic { pay() }
  :: else
  fi
}
