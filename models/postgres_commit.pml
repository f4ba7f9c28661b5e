/*
 * A program runs transactions in PostgreSQL through a proxy, while any of the three may crash
 * (docs/design/verification.md).
 */

#include "checking.pml"

mtype = {
  nothing,
  confirm_first,      /* A commit waits until its note is in the program's log. */
  confirm_each_try,   /* And again after a rebuild, since the note then names another backend. */
  check_token,        /* A session starts over unless the program has its latest answer. */
  record_with_effect, /* The record is written by the transaction itself. */
  end_old_backend,    /* A rebuild ends the backend that the notes name, */
  end_before_reading, /* and only then reads the record. */
  read_record,        /* A commit that the record shows is not redone. */
  compare_results,    /* A redo that gives another result fails the transaction. */
  forbid_redo_first,  /* What acts outside the database waits until the log forbids its redo. */
  force_sync,         /* synchronous_commit is on for the commit. */
  check_at_commit,    /* A commit fails if the record is behind its notes. */
  refuse_old_database /* A record that is behind the notes ends the session. */
};
mtype:step = { no_session, connected, one_done, ready, forbidden, has_run, proposed, committing };
mtype:outcome = { untold, told_committed, told_failed };

hidden byte at_most_once, outcome_is_true, told_commit_stays, no_false_alarm;

/* The program with its notes. `request` and `result` are of the open transaction, or 0. */
typedef Image {
  byte transaction, request, result, token, commits, backend;
  bool has_commit_note, cannot_redo;
  mtype:outcome told[TRANSACTIONS] = untold
};
Image program, logged;

/* The proxy's one session. */
mtype:step step = no_session;
byte token, backend, request, result, count;
bool was_confirmed;

/* A backend may outlive its proxy, with a COMMIT on its way. `work` is a request and a result. */
typedef Backend { bool is_alive; byte transaction, work, count };
Backend backends[FAULTS + 2];
byte effect[TRANSACTIONS], record;
bool is_restored, has_ended;
/* The last transaction may do something that no rollback undoes. */
bool last_acts_outside, has_acted;
byte faults;

#define work_of(request, result) (3 * (request) + (result))
#define is_in_step (step != no_session && (program.token == token || !keeps(check_token)))
#define may_speak (is_in_step && backends[backend].is_alive)
#define acts_outside (last_acts_outside && program.transaction == TRANSACTIONS - 1)
#define is_miscounted(which) (keeps(check_at_commit) && record + 1 < backends[which].count)
#define is_running (program.transaction < TRANSACTIONS && !has_ended)

inline copy(to, from) {
  to.transaction = from.transaction; to.request = from.request; to.result = from.result;
  to.token = from.token; to.commits = from.commits; to.backend = from.backend;
  to.has_commit_note = from.has_commit_note; to.cannot_redo = from.cannot_redo;
  each(i, 0, TRANSACTIONS - 1) { to.told[i] = from.told[i] }
  i = 0
}

inline answer() { token++; program.token = token; program.backend = backend }

inline tell(what) {
  program.told[program.transaction] = what;
  check(outcome_is_true, is_restored || effect[program.transaction] ==
        (what == told_committed -> work_of(program.request, program.result) : 0));
  program.commits = program.commits + (what == told_committed);
  program.transaction++;
  program.request = 0; program.result = 0; program.has_commit_note = false; program.cannot_redo = false;
  request = 0; result = 0; was_confirmed = false;
  step = ready
}

inline end_backend(which) { backends[which].is_alive = false; backends[which].work = 0; backends[which].count = 0 }

inline lose_last_commit() {
  each(i, 0, TRANSACTIONS - 1) { last = (effect[i] != 0 -> i : last) }
  effect[last] = 0; record--;
  i = 0
}

active proctype everything() {
  byte i, last;

  select (last_acts_outside : 0 .. 1);
end_idle:
  do
  :: atomic { is_running && program.request == 0 -> select (i : 1 .. 2); program.request = i; i = 0 }
  :: atomic { is_running && program.token != logged.token -> copy(logged, program) }

  /* A rebuild. */
  :: atomic {
       is_running && !may_speak ->
       backend++; backends[backend].is_alive = true;
       token++; program.token = token;
       was_confirmed = program.has_commit_note;
       step = connected
     }
  :: atomic {
       is_running && may_speak && (step == connected || step == one_done) ->
       if
       :: (step == connected) == keeps(end_before_reading) ->
          if
          :: keeps(end_old_backend) -> end_backend(program.backend)
          :: else
          fi
       :: else -> count = (keeps(read_record) -> record : program.commits)
       fi;
       if
       :: step == connected -> step = one_done
       :: else ->
          step = ready;
          if
          :: count == program.commits + 1 && program.has_commit_note -> tell(told_committed)
          :: count > program.commits + program.has_commit_note ||
             (count < program.commits && keeps(refuse_old_database)) ->
             check(no_false_alarm, is_restored); has_ended = true
          :: else -> check(told_commit_stays, count == program.commits); program.has_commit_note = false
          fi;
          count = 0;
          answer()
       fi
     }

  /* A transaction that acts outside has no redo. */
  :: atomic {
       is_running && may_speak && step == ready && program.request != 0 && acts_outside ->
       if
       :: program.cannot_redo -> tell(told_failed)
       :: else -> program.cannot_redo = true; step = forbidden
       fi;
       answer()
     }
  :: atomic {
       is_running && may_speak && step == forbidden &&
       (logged.token == program.token || !keeps(forbid_redo_first)) ->
       check(at_most_once, !has_acted); has_acted = true;
       request = program.request; result = 1; program.result = 1; step = has_run;
       answer()
     }

  /* Any other transaction, or its redo. Other writers may have changed its result. */
  :: atomic {
       is_running && may_speak && step == ready && program.request != 0 && !acts_outside ->
       request = program.request; select (result : 1 .. 2);
       if
       :: program.result == 0 -> program.result = result; step = has_run
       :: program.result != 0 && program.result != result && keeps(compare_results) -> tell(told_failed)
       :: else -> step = has_run
       fi;
       answer()
     }
  :: atomic {
       is_running && may_speak && step == has_run -> program.has_commit_note = true; step = proposed; answer()
     }
  :: atomic {
       is_running && may_speak && step == proposed &&
       (logged.token == program.token || !keeps(confirm_first) || (was_confirmed && !keeps(confirm_each_try))) ->
       backends[backend].transaction = program.transaction;
       backends[backend].work = work_of(request, result);
       backends[backend].count = program.commits + 1;
       step = committing
     }
  :: atomic {
       is_running && may_speak && step == committing && backends[backend].count == 0 -> tell(told_committed); answer()
     }

  /* PostgreSQL commits. */
  :: atomic {
       select (i : 1 .. FAULTS + 1);
       if
       :: backends[i].work != 0 && is_miscounted(i) ->
          if
          :: i == backend && may_speak -> check(no_false_alarm, is_restored); has_ended = true
          :: else
          fi;
          end_backend(i)
       :: backends[i].work != 0 && !is_miscounted(i) ->
          check(told_commit_stays, record + 1 >= backends[i].count);
          check(at_most_once, effect[backends[i].transaction] == 0);
          check(outcome_is_true, program.told[backends[i].transaction] != told_failed);
          effect[backends[i].transaction] = backends[i].work; backends[i].work = 0;
          if
          :: keeps(record_with_effect) -> record = backends[i].count; backends[i].count = 0
          :: else
          fi
       :: backends[i].work == 0 && backends[i].count != 0 -> record = backends[i].count; backends[i].count = 0
       :: else
       fi;
       i = 0
     }

  :: atomic {
       faults < FAULTS -> faults++;
       if
       :: copy(program, logged); has_ended = false
       :: step = no_session
       /* A dump is restored under live backends. */
       :: record > 0 -> lose_last_commit(); is_restored = true; last = 0
       :: each(i, 1, FAULTS + 1) { end_backend(i) }
          i = 0;
          if
          :: skip
          :: record > 0 && !keeps(force_sync) ->
             lose_last_commit(); check(told_commit_stays, program.told[last] != told_committed)
          :: record > 0 -> lose_last_commit(); is_restored = true
          fi;
          last = 0
       fi
     }
  od
}
