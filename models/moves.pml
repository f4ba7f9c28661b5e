/*
 * A planned move of one process, some of whose steps a replay may or may not repeat. The code is
 * src/node/departure.cc, src/node/heir.cc and src/store/log/replica_hand_over.cc. The election is
 * shard_log's, and is one step here. Any timeout may strike at any time.
 *
 * Bounds, given with -D:
 *   STEPS      of the process
 *   BASES      that the giver writes by itself: checkpoints, and other changes such as a new limit
 *   QUESTIONS  that it asks
 *   CRASHES    of the giver and the heir
 */

#include "checking.pml"

mtype = {
  nothing,
  halt_first,       /* the last question follows the process's halt, or its last checkpoint */
  mark_halt,        /* a halt puts every step into the log */
  match_answer,     /* an answer counts only for its own question */
  await_log,        /* the heir answers only once it has the log as far as the question */
  await_replay,     /* ... and has replayed that */
  save_failed,      /* a process that fails on the heir moves by checkpoint */
  check_newest,     /* a record of the process after the last question calls for another */
  stop_short,       /* a rehearsal does not go past its log */
  compare_bases,    /* a rehearsal is kept only if the adopted log has its base */
  run_again         /* the process runs again when the move is given up */
};

hidden byte nothing_parked, no_work_lost, one_runner, from_own_base, carries_on;

#define RUNS 0
#define HALTED 1
#define SAVED 2

#define STAYING 0
#define ASKING 1
#define ASKING_LAST 2
#define GONE 3

/* A log, by what it says of the process. `length` counts its records. */
typedef Log { byte length; byte base; byte checkpoint; byte logged };
Log log, replica;
#define copy(to, from) \
  to.length = from.length; to.base = from.base; to.checkpoint = from.checkpoint; to.logged = from.logged

bool is_chancy[STEPS + 1];
byte step, state, stage, bases, crashes;
byte question, through;

/* The heir's rehearsal, of the log that it read at the question `read_for`. */
Log read;
bool rehearses, has_failed, is_owner;
byte replayed, read_for;

/* Its last report, as the giver has it. */
byte answered;
bool answer_is_failure;
/* The giver has crashed, or the heir has since its last answer. */
bool is_unplanned;

#define has_answer (answered > 0 && (answered == question || !keeps(match_answer)))

inline write_base(at) {
  log.length++; log.base++; log.checkpoint = at;
  log.logged = (log.logged < at -> at : log.logged)
}
inline flush() {
  if
  :: log.logged < step -> log.length++; log.logged = step
  :: else
  fi
}
inline ask(as) { question++; through = log.length; stage = as }

active proctype giver() {
end:
  do
  :: atomic { stage != GONE && state == RUNS && step < STEPS ->
       step++;
       if :: is_chancy[step] = true :: skip fi
     }
  :: d_step { stage != GONE && state == RUNS && log.logged < step -> flush() }
  /* A checkpoint that was on its way, or a change that keeps the checkpoint. */
  :: atomic { stage != GONE && bases < BASES ->
       bases++;
       if :: write_base(log.logged) :: write_base(log.checkpoint) fi
     }
  :: d_step { stage != GONE && question < QUESTIONS && (stage == STAYING || has_answer) -> ask(ASKING) }
  :: d_step { stage != GONE && stage != STAYING && state != SAVED -> write_base(step); state = SAVED }
  :: d_step { stage == ASKING && state == RUNS ->
       state = HALTED;
       if :: keeps(mark_halt) -> flush() :: else fi
     }
  :: d_step { stage != GONE && stage != STAYING && question < QUESTIONS &&
              (state != RUNS || !keeps(halt_first)) -> ask(ASKING_LAST) }
  :: d_step { stage == ASKING_LAST && has_answer && (!answer_is_failure || !keeps(save_failed)) &&
              (log.length == through || !keeps(check_newest)) -> stage = GONE }
  :: d_step { stage == ASKING || stage == ASKING_LAST ->
       stage = STAYING;
       state = (keeps(run_again) -> RUNS : state);
       check(carries_on, state == RUNS)
     }
  :: d_step { stage != GONE && crashes < CRASHES -> crashes++; is_unplanned = true; stage = GONE }
  od
}

#define is_asked (stage == ASKING || stage == ASKING_LAST)
#define has_same_base(other) (rehearses && read.base == other.base)

active proctype heir() {
end:
  do
  :: d_step { !is_owner && replica.length < log.length -> copy(replica, log) }
  :: d_step { is_asked && read_for != question && (replica.length >= through || !keeps(await_log)) ->
       if
       :: !has_same_base(replica) -> rehearses = true; has_failed = false; replayed = replica.checkpoint
       :: else
       fi;
       copy(read, replica);
       read_for = question
     }
  :: atomic { !is_owner && rehearses && !has_failed && (replayed < read.logged || !keeps(stop_short)) ->
       check(one_runner, replayed < read.logged);
       if :: replayed++ :: is_chancy[replayed + 1] -> has_failed = true fi
     }
  :: d_step { is_asked && read_for == question && answered != question &&
              (has_failed || replayed == read.logged || !keeps(await_replay)) ->
       answered = question; answer_is_failure = has_failed; is_unplanned = false
     }
  /* Its last answer may still be on its way. */
  :: d_step { !is_owner && crashes < CRASHES ->
       crashes++; rehearses = false; read_for = 0; is_unplanned = true
     }
  /* It is elected with its own log, or takes the giver's. */
  :: atomic { stage == GONE && !is_owner ->
       is_owner = true;
       if :: copy(replica, log) :: skip fi;
       if
       :: rehearses && !has_failed && (has_same_base(replica) || !keeps(compare_bases)) ->
            check(from_own_base, read.base == replica.base)
       :: else -> replayed = replica.checkpoint
       fi;
       do
       :: replayed < replica.logged -> replayed++; check(nothing_parked, is_unplanned || !is_chancy[replayed])
       :: else -> break
       od;
       check(no_work_lost, is_unplanned || replayed == step)
     }
  od
}
