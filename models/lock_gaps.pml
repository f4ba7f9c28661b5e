/*
 * A holder of a lock on server 0 reads a count on either of two servers, and writes the next on
 * either. While server 0 is down and its custodian has ended, a program of the host
 * may take the lock and add to the count too (docs/design/verification.md).
 */

#include "checking.pml"

mtype = {
  nothing,
  commit_sight,       /* A sight commits before the reply to its read. */
  check_before_redo,  /* A start compares sights with the files before it makes any intent. */
  allow_new_bytes,    /* An unanswered write may have been made. */
  know_untried,       /* But not one that is known never to have been tried. */
  confirm_elsewhere,  /* Each change on another server first asks the lock's server. */
  refuse_after_gap,   /* That server refuses a change until the other has checked its gap. */
  check_visitors,     /* The other server's own start checks its visitors too. */
  borrow_locks,       /* It takes a change only if the incarnation that confirmed it still runs. */
  keep_loan,          /* It then holds the lock itself until it has made the change. */
  await_loans,        /* A start of the lock's server waits for that to end. */
  check_before_custody, /* The custodian gets a lock that had a gap only after the check. */
  send_back           /* No start makes a logged change that rests on the other server. */
};

hidden byte no_lost_update, no_false_error;

#define NONE 255

/* Where the holder reads, and where it writes. */
bit source, target;
bool is_up[2] = true;
byte crashes, count, host_adds;
/* Of the source. */
byte sight = NONE;
bool is_sight_committed, has_noted_change;
/* The holder's write, from its call until its answer. */
byte sent = NONE;
bool is_logged, is_tried, is_made, is_answered;
/* By each server; and the gaps of server 0, and how many the holder has had checked. */
bool is_revoked[2];
byte gaps, checked_gaps;
/* `gaps` at the write's confirmation, and whether server 1 holds the lock. */
byte proof;
bool is_lent;
/* Server 0 is down, and its custodian holds the lock. */
bool is_kept;

/* The value that it writes must follow from the count as it is then. */
inline make_write() {
  if
  :: !is_made -> check(no_lost_update, sent == count + 1);
     is_made = true;
     if
     :: source == target -> count = sent
     :: else
     fi
  :: else
  fi
}

#define may_start_first (!is_up[0] && (is_kept || !(is_lent && keeps(await_loans))))

active proctype servers() {
  bit s;
  bool may_be_new;

end_idle:
  do
  :: atomic {
       crashes < CRASHES -> select (s : 0 .. 1);
       if
       :: is_up[s] -> is_up[s] = false; crashes++; is_lent = is_lent && s == 0;
          is_kept = is_kept || s == 0;
          if
          :: s == source && !is_sight_committed -> sight = NONE
          :: else
          fi
       :: else
       fi;
       s = 0
     }
  :: atomic { is_kept -> is_kept = false }
  /* A start takes the lock again, hands it over, and crashes before its check. */
  :: atomic {
       may_start_first && !is_kept && crashes < CRASHES && !keeps(check_before_custody) ->
       is_kept = true; crashes++
     }
  :: atomic {
       may_start_first || !is_up[1] ->
       if
       :: may_start_first && is_kept -> s = 0
       :: may_start_first && !is_kept -> s = 0; gaps++; is_revoked[0] = is_revoked[0] || is_lent
       :: !is_up[1] -> s = 1
       fi;
       if
       :: s == target && !is_made && source + target > 0 && keeps(send_back) -> is_logged = false
       :: else
       fi;
       if
       :: s == target && is_logged && !keeps(check_before_redo) -> is_tried = true; make_write()
       :: else
       fi;
       may_be_new = s == target && is_logged && keeps(allow_new_bytes) &&
                    (is_tried || !keeps(know_untried));
       if
       :: s == source && sight != NONE && count != sight && !(may_be_new && count == sent) &&
          (s == 0 -> !is_kept : keeps(check_visitors)) -> is_revoked[s] = true
       :: else
       fi;
       /* The redo takes the new bytes for its own. */
       if
       :: s == target && is_logged && !is_revoked[s] -> is_tried = true; make_write()
       :: else
       fi;
       is_kept = is_kept && s == 1;
       is_up[s] = true; s = 0; may_be_new = false
     }
  :: atomic { is_up[source] && sight != NONE && !is_sight_committed -> is_sight_committed = true }
  :: atomic {
       is_up[target] && is_logged && !is_revoked[target] -> is_tried = true; make_write();
       is_lent = false
     }
  :: atomic {
       is_up[target] && is_logged && is_made -> is_logged = false; is_answered = true;
       sight = (source == target -> count : sight)
     }
  od
}

active proctype host() {
end_idle:
  do
  :: atomic {
       !is_up[0] && !is_kept && host_adds < ADDS && !is_lent -> count++; host_adds++;
       has_noted_change = has_noted_change || source == 1 && is_up[1] && sight != NONE
     }
  od
}

active proctype holder() {
  byte seen;

  atomic { select (source : 0 .. 1); select (target : 0 .. 1) }
  atomic {
    is_up[source] -> seen = count; sight = count; is_sight_committed = keeps(commit_sight)
  }
  do
  :: if
     :: target == 1 && keeps(confirm_elsewhere) -> is_up[0]
     :: else
     fi;
     atomic {
       if
       :: target == 1 && keeps(confirm_elsewhere) && is_revoked[0] -> goto failed
       :: else
       fi;
       /* The confirmation and the sending are one step. */
       if
       :: target == 1 && keeps(confirm_elsewhere) && !is_up[0] -> goto again
       :: target == 1 && keeps(confirm_elsewhere) && is_up[0] && source == 1 &&
          checked_gaps < gaps -> goto check_gap
       :: else -> sent = seen + 1; proof = gaps
       fi
     }
     atomic {
       is_up[target] ->
       if
       :: is_revoked[target] -> goto failed
       :: !is_revoked[target] && target == 0 && source == 1 && checked_gaps < gaps &&
          keeps(refuse_after_gap) -> sent = NONE; goto check_gap
       :: !is_revoked[target] && target == 1 && keeps(confirm_elsewhere) && keeps(borrow_locks) &&
          (!is_up[0] || proof != gaps) -> goto again
       :: else -> is_logged = true; is_lent = target == 1 && is_up[0] && keeps(keep_loan)
       fi
     }
     if
     :: is_answered -> goto done
     :: is_revoked[target] -> goto failed
     :: !is_logged && !is_answered -> goto again
     fi;
check_gap:
     atomic {
       is_up[1] ->
       if
       :: has_noted_change || is_revoked[1] -> goto failed
       :: else -> checked_gaps++
       fi
     }
again:
     skip
  od;
failed:
  check(no_false_error, host_adds > 0);
done:
  skip
}
