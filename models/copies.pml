/*
 * The copies of a replicated volume: flushes, trims of the log, and seeding. failover.pml shows that
 * a copy takes only committed records, and shard_log.pml that those last until they are trimmed.
 * The code is in src/hosting and src/kit/copies.
 *
 * Bounds, given with -D:
 *   MEMBERS  3 or 4
 *   RECORDS  at most 3
 *   LOSSES   of disks
 *   CUTS     of power. With none, applying and flushing are one step, and so is a fetch
 *   AWAY     1 if some member is away, with its disk
 *   OLD      1 if a lost disk may come back as it was at first, and not empty
 *   VERDICTS false ones, that a copy is damaged
 *   PUT_OFF  1 if a whole copy may put records off, in its spool. The default is 0
 */

#ifndef PUT_OFF
#define PUT_OFF 0
#endif

#include "checking.pml"

mtype = {
  nothing,
  files_before_index, /* a flush syncs the files before it commits the rows with their index */
  report_flushed,     /* a member reports only what it has flushed, or has put off in its spool */
  spool_until_flush,  /* records that were put off stay in the spool until they are flushed */
  trim_on_quorum,     /* a trim waits until a quorum has the records, in copies or spools */
  two_copies,         /* ... of which two are copies */
  spool_stands_in,    /* ... and a spool counts only for a lost disk, or while a member is away */
  late_copy_waits,    /* a copy that is behind the trim does not serve */
  mark_seeding,       /* a copy is marked as partial on its disk before anything is fetched into it */
  source_is_whole,    /* a fetch is from a whole copy */
  fetch_one_boot,     /* ... and begins again if that one restarts */
  rows_before_files,  /* it takes the rows first, so that the files are no older */
  meet_the_spool,     /* the rows that it takes reach the first record that it has */
  appeal_untouched,   /* a marked copy goes on with its own data only if nothing was fetched into it */
  whole_at_mark       /* it is whole once it has flushed what was committed when the fetch ended */
};

hidden byte served_copy_is_complete, committed_is_recoverable;

#define QUORUM (MEMBERS / 2 + 1)
#define through(index) ((1 << (index)) - 1)
#define higher(a, b) ((a) > (b) -> (a) : (b))

#define WHOLE 0
#define SPOOLING 1
#define FETCHING 2
#define REPLAYING 3

typedef Member {
  unsigned phase : 2;
  unsigned was_whole : 1;  /* before this seeding, without mark_seeding */
  unsigned may_appeal : 1;
  unsigned index : 2;      /* of the rows on its disk */
  unsigned synced : 3;     /* the records that its files have on its disk, as a mask */
  unsigned cached : 3;     /* ... and in memory */
  unsigned applied : 2;
  unsigned spool_from : 2; /* its spool has the records after this one */
  unsigned spool_to : 2;
  unsigned source : 2;
  unsigned target : 2;
  unsigned copy_report : 2; /* what the owner has heard, however long ago */
  unsigned spool_report : 2;
  unsigned lost : 1        /* the faults' own note, until it is repaired */
};
Member member[MEMBERS];

byte committed, trimmed, losses, cuts, verdicts;

hidden byte i, copies, spools, others, enough;

#define me member[_pid]
#define spool_has(r, index) (r.spool_from < (index) && (index) <= r.spool_to)
/* Its spool and the log together have every record after this one. */
#define reaches(r, index) \
  ((index) >= trimmed || (r.spool_from <= (index) && r.spool_to >= trimmed))
#define can_serve(r) (r.phase == WHOLE && reaches(r, r.index))

/* Ends each step. Any member may be elected, apply the rest of the log, and serve. */
inline finish() {
  enough = false;
  each (i, 0, MEMBERS - 1) {
    enough = enough || (member[i].phase != SPOOLING && member[i].phase != FETCHING &&
                        reaches(member[i], member[i].index));
    if
    :: can_serve(member[i]) || (member[i].phase == WHOLE && !keeps(late_copy_waits)) ->
       check(served_copy_is_complete,
             (member[i].cached & through(member[i].applied)) == through(member[i].applied) &&
             reaches(member[i], member[i].applied))
    :: else
    fi
  }
  check(committed_is_recoverable, enough)
}

/* ---- Applying and flushing */

#define has_copy (me.phase == WHOLE || me.phase == REPLAYING)
#define may_apply \
  (has_copy && me.applied < committed && \
   (me.applied >= trimmed || spool_has(me, me.applied + 1) || \
    (me.phase == REPLAYING && !keeps(meet_the_spool))))

inline flush() {
  me.synced = (keeps(files_before_index) -> me.cached : me.synced);
  me.index = me.applied;
  me.lost = me.lost && (me.phase != WHOLE || me.index < committed)
}

inline apply() {
  printf("%d applies record %d\n", _pid, me.applied + 1);
  me.applied++;
  if
  :: me.applied > trimmed || spool_has(me, me.applied) -> me.cached = me.cached | (1 << (me.applied - 1))
  :: else
  fi;
  if
  :: CUTS == 0 -> flush()
  :: else
  fi
}

/* ---- Putting records off */

#define has_put_off (PUT_OFF && me.phase == WHOLE && me.spool_from <= me.index && me.index < me.spool_to)
#define synced_through (has_put_off -> me.spool_to : me.index)
#define may_put_off \
  (PUT_OFF && me.phase == WHOLE && me.applied == me.index && synced_through >= trimmed && \
   synced_through < committed)

inline put_off() {
  if
  :: !has_put_off -> me.spool_from = me.index; me.spool_to = me.index
  :: else
  fi;
  me.spool_to++;
  printf("%d puts off record %d\n", _pid, me.spool_to)
}

#define may_drop_spool \
  (PUT_OFF && me.phase == WHOLE && me.spool_to > 0 && \
   (keeps(spool_until_flush) -> me.index : me.applied) >= me.spool_to)

/* ---- Trims */

#define to_report (keeps(report_flushed) -> synced_through : me.applied)
#define may_report (me.phase == WHOLE && me.copy_report < to_report)

inline trim_if_safe() {
  copies = 0;
  spools = 0;
  each (i, 0, MEMBERS - 1) {
    copies = copies + (member[i].copy_report > trimmed);
    spools = spools + (member[i].copy_report <= trimmed && member[i].spool_report > trimmed)
  }
  if
  :: (copies + spools >= QUORUM || !keeps(trim_on_quorum)) && copies >= 1 + keeps(two_copies) ->
     trimmed++;
     printf("the log is trimmed through %d\n", trimmed)
  :: else
  fi
}

/* ---- Seeding */

inline begin_seeding() {
  me.was_whole = me.phase == WHOLE && !me.lost && !keeps(mark_seeding);
  if
  :: has_put_off && !me.lost && me.spool_to >= trimmed
  :: else -> me.spool_from = trimmed; me.spool_to = trimmed
  fi;
  me.phase = SPOOLING;
  me.source = 0;
  me.target = 0
}

#define must_begin \
  (me.phase == WHOLE -> !reaches(me, me.applied) : me.spool_to < trimmed)
#define may_spool (me.phase != WHOLE && me.spool_to >= trimmed && me.spool_to < committed)

inline spool() {
  me.spool_to++;
  if
  :: me.lost || AWAY || !keeps(spool_stands_in) ->
     me.spool_report = higher(me.spool_report, me.spool_to)
  :: else
  fi
}

#define from member[me.source]

inline fetch_rows() {
  me.index = from.index;
  me.applied = me.index
}

inline fetch_files() {
  me.cached = from.cached;
  me.synced = me.cached
}

inline end_fetch() {
  printf("%d has fetched from %d\n", _pid, me.source);
  if
  :: keeps(rows_before_files) -> fetch_files()
  :: else -> fetch_rows()
  fi;
  me.target = (keeps(whole_at_mark) -> committed : from.applied);
  me.source = 0;
  me.phase = REPLAYING
}

#define may_fetch(n) \
  (n < MEMBERS && n != _pid && me.phase == SPOOLING && \
   (member[n % MEMBERS].phase == WHOLE || !keeps(source_is_whole)) && \
   (member[n % MEMBERS].index >= me.spool_from || !keeps(meet_the_spool)))

inline fetch(n) {
  printf("%d begins to fetch from %d\n", _pid, n);
  me.source = n;
  me.phase = FETCHING;
  me.may_appeal = me.may_appeal && !keeps(appeal_untouched);
  if
  :: keeps(rows_before_files) -> fetch_rows()
  :: else -> fetch_files()
  fi;
  if
  :: CUTS == 0 -> end_fetch()
  :: else
  fi
}

inline appeal() {
  printf("%d goes on with its own data\n", _pid);
  me.target = committed;
  me.phase = REPLAYING
}

#define may_finish (me.phase == REPLAYING && me.index >= me.target)

inline become_whole() {
  printf("%d is whole at %d\n", _pid, me.index);
  me.phase = WHOLE;
  me.was_whole = false;
  me.may_appeal = false;
  me.target = 0;
  me.lost = false
}

/* ---- Faults */

/* The fetches from this member end, when it restarts or begins a seeding of its own. */
inline hang_up() {
  each (i, 0, MEMBERS - 1) {
    if
    :: member[i].phase == FETCHING && member[i].source == _pid && keeps(fetch_one_boot) ->
       member[i].phase = SPOOLING;
       member[i].source = 0
    :: else
    fi
  }
}

inline cut() {
  printf("%d loses power\n", _pid);
  cuts++;
  hang_up();
  me.cached = me.synced;
  me.applied = me.index;
  me.source = 0;
  me.phase = (me.was_whole -> WHOLE : (me.phase == FETCHING -> SPOOLING : me.phase))
}

inline mark_as_damaged() {
  printf("%d is marked as damaged\n", _pid);
  verdicts++;
  hang_up();
  me.applied = me.index;
  begin_seeding();
  me.may_appeal = true
}

/* One disk may be lost at any time. A second may, before the first is repaired, if none is away. */
inline lose_disk_if_allowed(is_old) {
  others = 0;
  each (i, 0, MEMBERS - 1) { others = others + (i != _pid && member[i].lost) }
  if
  :: others == 0 || (others == 1 && !AWAY && MEMBERS == 4) ->
     printf("%d loses its disk\n", _pid);
     losses++;
     hang_up();
     me.lost = true;
     me.may_appeal = false;
     me.index = 0;
     me.applied = 0;
     me.synced = 0;
     me.cached = 0;
     begin_seeding();
     if
     :: is_old -> me.phase = WHOLE; me.spool_from = 0; me.spool_to = 0
     :: else
     fi
  :: else
  fi
}

#define step(guard, action) :: d_step { guard -> action; finish() }

active [MEMBERS] proctype Node() {
end:
  do
  step(_pid == 0 && committed < RECORDS, committed++)
  step(_pid == 0 && trimmed < committed, trim_if_safe())
  step(may_apply, apply())
  step(has_copy && me.index < me.applied, flush())
  step(may_put_off, put_off())
  step(may_drop_spool, me.spool_from = 0; me.spool_to = 0)
  step(may_report, me.copy_report = to_report)
  step(must_begin, hang_up(); begin_seeding())
  step(may_spool, spool())
  step(may_fetch(0), fetch(0))
  step(may_fetch(1), fetch(1))
  step(may_fetch(2), fetch(2))
  step(may_fetch(3), fetch(3))
  step(me.phase == FETCHING, end_fetch())
  step(me.phase == SPOOLING && me.may_appeal && me.index >= me.spool_from, appeal())
  step(may_finish, become_whole())
  step(verdicts < VERDICTS && me.phase == WHOLE, mark_as_damaged())
  step(cuts < CUTS, cut())
  step(losses < LOSSES, lose_disk_if_allowed(false))
  step(losses < LOSSES && OLD, lose_disk_if_allowed(true))
  od
}
