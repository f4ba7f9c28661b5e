/*
 * One write, and a copy of its server's disk that starts in the server's place. One shard of four
 * replicas is the witness. docs/design/old-copies.md has the rules.
 *
 * Bounds: COMMAND is 1 if a command makes the write, and 0 if a process does. OLD_DISK is 1 if one
 * replica's disk may be old as well. BESIDE is 1 if the original runs on beside the copy. With
 * LOSS at 1, a replica may then lose its fence with its disk.
 *
 * With RETIRE at 1 no copy starts. An operator gives the original's volume up instead, and the
 * command's report takes the place of the admission. `copy_has_write` then says that the write came
 * before the report.
 *
 * The round of questions is a start's second one, whose fences never lapse.
 */

#include "checking.pml"

#ifndef RETIRE
#define RETIRE 0
#endif

mtype = {
  nothing,
  ask_shards,          /* a server is admitted only once the shard has answered */
  enough_answers,      /* two replicas, which have one in common with every quorum */
  spare_answer,        /* and a third unless both are proven */
  latest_owner,        /* an owner speaks for the shard only if no answer holds a later ballot */
  hang_up,             /* a node that has answered takes no reply that is still on its way */
  wait_while_writing,  /* with no owner, a write that has no reply in the log holds the server back */
  outlast_process,     /* the position stays in the log when the process has gone */
  save_before_success, /* a command has its position committed */
  confirm_after_save,  /* and then hears from a server that has the write */
  fence_before_ack,    /* an owner hears of a replica's fence before it counts that replica */
  keep_fence,          /* a replica that has answered has its fence on its disk */
  fence_on_quorum,     /* a copy whose original may run waits for a quorum's answers */
  fence_before_report  /* a rebind or a retirement is reported only once the shard has answered */
};

hidden byte exposed_write_is_served;
hidden byte exposed_write_precedes_report;

#define REPLICAS 4
#define QUORUM 3
#define NOBODY REPLICAS

/* A log is the ballot of its last entry, and the last of these that it has. */
#define EMPTY 0
#define WRITING 1
#define REPLY 2
#define rank(ballot, log) ((ballot) * 3 + (log))
#define NO_ANSWER 0

byte promise[REPLICAS] = 1;
byte ballot_of[REPLICAS] = 1;
byte log_of[REPLICAS];
byte old = NOBODY;
/* Its node calls the original no more. */
bool fenced[REPLICAS];
bool is_disk_lost;

/* By ballot. An owner may not know that it has been replaced. */
byte owner[3] = NOBODY;
bool owned[3];
byte written[3];
byte committed[3];
bool reply_on_its_way[3];
bool command_has_reply;
bool is_exposed;
bool is_purged;

bool server_runs = true;
bool server_has_write;
bool copy_is_taken;
bool copy_has_write;
bool is_admitted;

byte answer[REPLICAS];
byte answering_owner;
bool position_is_told;
bool old_has_answered;

hidden byte i, count, best;

inline count_acknowledgements(b) {
  count = 0;
  each(i, 0, REPLICAS - 1) {
    count = count + (i != old && ballot_of[i] == b && log_of[i] == written[b])
  };
  if
  :: count >= QUORUM -> owned[b] = true; committed[b] = written[b]
  :: else
  fi;
  is_exposed = is_exposed || (committed[b] == REPLY && (!COMMAND || !keeps(confirm_after_save)))
}

inline follow(r, b) {
  if
  :: fenced[r] && keeps(fence_before_ack) -> fenced[owner[b]] = true; reply_on_its_way[b] = false
  :: else
  fi;
  promise[r] = b;
  ballot_of[r] = b;
  log_of[r] = written[b];
  count_acknowledgements(b)
}

/* All but `absent` vote, and `r` adopts the best of their logs. */
inline elect(r, absent) {
  best = 0;
  each(i, 0, REPLICAS - 1) {
    if
    :: i != absent ->
       promise[i] = 2;
       best = (rank(ballot_of[i], log_of[i]) > best -> rank(ballot_of[i], log_of[i]) : best)
    :: else
    fi
  };
  owner[2] = r;
  written[2] = best % 3
}

inline testify(r) {
  answer[r] = rank(ballot_of[r], log_of[r]);
  fenced[r] = BESIDE;
  old_has_answered = old_has_answered || r == old;
  best = log_of[r];
  each(i, 1, 2) {
    if
    :: owner[i] == r && owned[i] && promise[r] == i && r != old ->
       answering_owner = (i > answering_owner -> i : answering_owner);
       best = written[i]
    :: else
    fi;
    reply_on_its_way[i] = reply_on_its_way[i] && !(owner[i] == r && keeps(hang_up))
  };
  position_is_told = position_is_told || (best == REPLY && (!is_purged || keeps(outlast_process)))
}

/* Its proof hears from all but `absent`, and gets their fences with their logs. */
inline refill(r, absent) {
  fenced[r] = false;
  each(i, 0, REPLICAS - 1) {
    fenced[r] = fenced[r] || (i != absent && fenced[i])
  };
  is_disk_lost = true
}

inline judge() {
  count = 0;
  best = 0;
  each(i, 0, REPLICAS - 1) {
    count = count + (answer[i] != NO_ANSWER);
    best = (answer[i] > best -> answer[i] : best)
  };
  is_admitted = !keeps(ask_shards) || !keeps(fence_before_report) ||
      (count >= (keeps(enough_answers) -> 2 : 1) + (old_has_answered && keeps(spare_answer)) &&
       (count >= QUORUM || !LOSS || !keeps(fence_on_quorum)) &&
       (answering_owner >= (keeps(latest_owner) -> best / 3 : 1) || best % 3 != WRITING ||
        !keeps(wait_while_writing)) &&
       (RETIRE || copy_has_write || !position_is_told));
  copy_has_write = (RETIRE -> is_admitted && server_has_write : copy_has_write)
}

#define copy_runs (copy_is_taken && (BESIDE || !server_runs))
#define calls_original(b) (server_runs && !fenced[owner[b]])
#define may_follow(r, b) (owner[b] != NOBODY && promise[r] <= b && r != old)
#define may_stand(r, absent) (owner[2] == NOBODY && r != absent && (old == NOBODY || old == absent))
#define may_lose(r, absent) \
  (LOSS && !is_disk_lost && fenced[r] && r != absent && r != owner[1] && r != owner[2])

#define ballot_steps(b) \
  :: d_step { !COMMAND && owned[b] && written[b] == EMPTY -> written[b] = WRITING } \
  :: d_step { !COMMAND && committed[b] == WRITING && calls_original(b) -> \
              server_has_write = true; reply_on_its_way[b] = true } \
  :: d_step { reply_on_its_way[b] -> reply_on_its_way[b] = false; written[b] = REPLY } \
  :: d_step { command_has_reply && owned[b] -> written[b] = REPLY } \
  :: d_step { COMMAND && committed[b] == REPLY && \
              (calls_original(b) || (is_admitted && copy_has_write)) -> is_exposed = true }

#define replica_steps(r) \
  :: d_step { may_follow(r, 1) -> follow(r, 1) } \
  :: d_step { may_follow(r, 2) -> follow(r, 2) } \
  :: d_step { may_stand(0, r) -> elect(0, r) } \
  :: d_step { may_stand(1, r) -> elect(1, r) } \
  :: d_step { copy_runs && !is_admitted && answer[r] == NO_ANSWER -> testify(r) } \
  :: d_step { !keeps(keep_fence) && fenced[r] && r != owner[1] && r != owner[2] -> \
              fenced[r] = false } \
  :: d_step { may_lose(1, r) -> refill(1, r) } \
  :: d_step { may_lose(2, r) -> refill(2, r) } \
  :: d_step { OLD_DISK && old == NOBODY && server_runs && r != owner[1] && r != owner[2] -> \
              old = r; ballot_of[r] = 1; log_of[r] = EMPTY }

init {
  d_step { owner[1] = 0; owned[1] = true };
end:
  do
  ballot_steps(1)
  ballot_steps(2)
  replica_steps(0)
  replica_steps(1)
  replica_steps(2)
  replica_steps(3)
  :: d_step { COMMAND && server_runs ->
              server_has_write = true; command_has_reply = true;
              is_exposed = is_exposed || !keeps(save_before_success) }
  :: d_step { !COMMAND && is_exposed -> is_purged = true }
  :: d_step { server_runs && !copy_is_taken ->
              copy_is_taken = true; copy_has_write = !RETIRE && server_has_write }
  :: d_step { !BESIDE && server_runs && copy_is_taken -> server_runs = false }
  :: d_step { copy_runs && !is_admitted -> judge() }
  :: d_step { !RETIRE && is_admitted && is_exposed ->
              check(exposed_write_is_served, copy_has_write) }
  :: d_step { RETIRE && is_admitted && is_exposed ->
              check(exposed_write_precedes_report, copy_has_write) }
  od
}
