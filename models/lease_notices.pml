/*
 * A holder renews a lease once. The renewal may wait for any time, in its node or at the server,
 * while notices of it go ahead. The server may get no core for any time, and the holder may die or
 * be replaced (docs/design/verification.md).
 */

#include "checking.pml"

mtype = {
  nothing,
  repeat_notice,    /* A node gives notice of a waiting renewal at every tick. */
  judge_by_making,  /* A notice is timely if its renewal was made within the term, */
  refuse_late,      /* ... and only then. */
  read_before_end,  /* The server reads its sockets before it ends a lease. */
  ignore_once_run,  /* A notice of a renewal that has run renews nothing. */
  ignore_fenced     /* Nor does one from a life that has been replaced. */
};

hidden byte timely_renewal_holds, ends_on_time;

#define TERM 2
#define NEVER 255

byte now;
/* The holder's node. */
byte made_at = NEVER;
bool is_alive = true, is_replaced;
/* The server's socket. */
bool has_notice;
/* The server. */
byte expires = TERM;
bool is_held = true, has_run;
/* When the server last ran the renewal, or read a rightful notice of it. */
byte renewed_at;

#define is_timely (made_at < TERM)

inline read_socket() {
  skip;
  if
  :: has_notice && is_held ->
     if
     :: ((keeps(judge_by_making) -> made_at : now) < expires || !keeps(refuse_late)) &&
        (!has_run || !keeps(ignore_once_run)) && (!is_replaced || !keeps(ignore_fenced)) ->
        expires = now + TERM
     :: else
     fi;
     renewed_at = (is_timely && !has_run && !is_replaced -> now : renewed_at)
  :: else
  fi;
  has_notice = false
}

inline begin_batch() {
  skip;
  if
  :: keeps(read_before_end) -> read_socket()
  :: else
  fi;
  if
  :: is_held && now >= expires ->
     check(timely_renewal_holds, !is_timely || has_run || !is_alive || is_replaced);
     is_held = false
  :: else
  fi;
  check(ends_on_time, !is_held || now < renewed_at + TERM)
}

active proctype world() {
end:
  do
  :: atomic {
       now < TICKS -> now++;
       has_notice = has_notice || (made_at != NEVER && is_alive && keeps(repeat_notice))
     }
  :: atomic { made_at == NEVER && is_alive -> made_at = now; has_notice = true }
  :: is_alive = false
  :: is_replaced = true
  :: atomic { read_socket() }
  :: atomic { begin_batch() }
  :: atomic {
       made_at != NEVER && !has_run && !is_replaced ->
       begin_batch();
       has_run = true;
       if
       :: is_held -> expires = now + TERM; renewed_at = now
       :: else
       fi
     }
  od
}
