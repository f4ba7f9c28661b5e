/*
 * A program uses a lock in PostgreSQL to guard work outside it, and a file lock to guard a commit.
 * Its backend or its proxy may be lost, and it may be killed (docs/design/verification.md).
 */

#include "checking.pml"

mtype = {
  nothing,
  refuse_after_use, /* A redo that has locks fails if the program has used anything outside. */
  ask_after_redo,   /* That is asked once the redo has its locks again. */
  await_committer,  /* The proxy answers a process's end once its backend has gone. */
  store_committer,  /* The proxy has that backend on its disk before it commits. */
  proxy_first,      /* File locks go only after that answer. */
  await_request,    /* A program that has closed its connection unlocks only after its request. */
  refuse_abandoned  /* A failed child's request gets no confirmation. */
};
mtype:socket = { connected, closed, abandoned };
mtype:step = { open, broken, redoing, redone, committing, committed, failed };

hidden byte work_was_guarded, rival_saw_every_commit;

mtype:step step = open;
mtype:socket socket = connected;
bool has_row_lock = true, has_file_lock = true, is_alive = true;
/* `was_used` is what the proxy last heard of `is_used`. */
bool is_used, was_used, has_row_rival, has_file_rival, has_proxy_answered;
/* The running proxy knows which backend may be committing. */
bool knows_committer;
byte faults;

active proctype everything() {
end_idle:
  do
  :: atomic { is_alive && (step == open || step == broken || step == redoing) && !is_used -> is_used = true }
  :: atomic {
       faults < FAULTS && (step == open || step == redoing || step == redone) ->
       faults++; has_row_lock = false; step = broken
     }
  /* Rivals take a lock, and leave no trace. */
  :: atomic { !has_row_lock && !has_row_rival -> has_row_rival = true }
  :: atomic { !has_file_lock && !has_file_rival -> has_file_rival = true }

  :: atomic { is_alive && step == broken -> was_used = is_used; step = redoing }
  :: atomic { step == redoing -> has_row_lock = true; step = redone }
  :: atomic {
       is_alive && step == redone ->
       was_used = (keeps(ask_after_redo) -> is_used : was_used);
       if
       :: was_used && keeps(refuse_after_use) -> step = failed
       :: else -> check(work_was_guarded, !(is_used && has_row_rival)); has_row_rival = false; step = open
       fi
     }
  :: atomic {
       is_alive && step == open ->
       if
       :: socket == abandoned && keeps(refuse_abandoned) -> step = failed
       :: else -> knows_committer = true; step = committing
       fi
     }
  :: atomic { faults < FAULTS && step == committing -> faults++; knows_committer = keeps(store_committer) }
  :: atomic { step == committing -> check(rival_saw_every_commit, !has_file_rival); step = committed }

  /* The program runs on, but it or a failed child has closed the connection and the locked file. */
  :: atomic { is_alive && socket == connected -> if :: socket = closed :: socket = abandoned fi }
  :: atomic {
       is_alive && has_file_lock && socket != connected && step != committing &&
       (socket == abandoned || step == committed || step == failed || !keeps(await_request)) ->
       has_file_lock = false
     }

  /* A kill, and what the node then tells the servers. */
  :: atomic { is_alive -> is_alive = false }
  :: atomic { !is_alive && step == committing -> step = failed }
  :: atomic {
       !is_alive && !has_proxy_answered &&
       (step != committing || !knows_committer || !keeps(await_committer)) ->
       has_proxy_answered = true
     }
  :: atomic {
       !is_alive && has_file_lock && (has_proxy_answered || !keeps(proxy_first)) -> has_file_lock = false
     }
  od
}
