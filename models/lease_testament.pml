/*
 * A server's disk hangs from the start, so it saves nothing, and it leaves testaments with the name
 * service. Its successor starts from the saved state at any time, even while the old server still
 * runs, and may be given the testament late. The holder may make one renewal, which waits
 * (docs/design/verification.md).
 */

#include "checking.pml"

mtype = {
  nothing,
  charge_stall,     /* The successor takes the testament's running time off the term, */
  less_own_time,    /* ... but for the time that it has run itself. */
  list_renewals,    /* A testament says when a waiting renewal was made and last heard of. */
  read_before_leaving, /* The server reads its sockets before it leaves one. */
  refuse_late       /* A listed renewal counts only if it was made within the term. */
};

hidden byte whole_term, timely_renewal_holds, ends_on_time;

#define TERM 3
#define NEVER 255

/* Real time, which is also the old server's running time. */
byte now;
byte made_at = NEVER;
bool old_runs = true, has_notice;
byte heard_at = NEVER;
/* The name service. */
byte left_at, left_heard = NEVER;
/* The successor. Its running time starts at 0, where the saved one stood. */
bool new_runs, is_charged, was_alone;
byte running, expires = TERM;

inline read_socket() {
  heard_at = (has_notice -> now : heard_at);
  has_notice = false
}

inline charge() {
  is_charged = true;
  was_alone = running == 0 && !old_runs;
  byte unsaved = (keeps(less_own_time) -> (left_at > running -> left_at - running : 0) : left_at);
  if
  :: keeps(charge_stall) && unsaved > 0 ->
     if
     :: left_heard != NEVER && (made_at < TERM || !keeps(refuse_late)) ->
        expires = left_heard + TERM
     :: else
     fi;
     expires = (expires > unsaved -> expires - unsaved : 0)
  :: else
  fi;
  /* The holder trusts its lease for a term of real time. */
  check(whole_term, expires > running || now >= TERM);
  check(timely_renewal_holds, !was_alone || made_at >= TERM || made_at >= left_at || expires > 0);
  check(ends_on_time, left_at < TERM || made_at < TERM || expires <= running)
}

active proctype world() {
end:
  do
  :: atomic {
       now < TICKS -> now++;
       running = running + new_runs;
       has_notice = made_at != NEVER
     }
  :: atomic { made_at == NEVER -> made_at = now; has_notice = true }
  :: atomic { old_runs -> read_socket() }
  :: atomic {
       old_runs && !is_charged ->
       if
       :: keeps(read_before_leaving) -> read_socket()
       :: else
       fi;
       left_at = now;
       left_heard = (keeps(list_renewals) -> heard_at : NEVER)
     }
  :: old_runs = false
  :: new_runs = true
  :: atomic { new_runs && !is_charged -> charge() }
  od
}
