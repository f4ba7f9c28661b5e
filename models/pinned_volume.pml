/*
 * A server whose data stays in its own folder, and whose volume's shard logs only its positions.
 * A copy of the folder is taken at any moment, and may start beside the original.
 * The code is src/volumes.
 *
 * Bounds, given with -D:
 *   EVENTS   writes and starts; at most 7
 *   FAULTS   crashes of a server, and changes of the shard's owner
 *   RETIRES  1 if a command may retire the volume
 *   REWINDS  1 if all the nodes' folders may be put back from a backup
 */

#include "checking.pml"

mtype = {
  nothing,
  sync_before_logging,   /* a position is logged only once the folder has synced it */
  reply_after_commit,    /* a write is answered once its position is committed */
  read_after_commit,     /* ... and so is a read that sees it */
  start_has_position,    /* a start must have the last logged position */
  compare_histories,     /* ... in its history: a count that is as high is not enough */
  check_against_tail,    /* ... even if that is not committed yet */
  refuse_if_ahead,       /* ... and the log must have the last position that the folder knows to be logged */
  save_only_confirmed,   /* ... which is one that the shard has confirmed */
  start_logs_position,   /* a start logs its own position, which may be ahead of the log's */
  refuse_earlier_writes, /* the owner takes positions only from the last incarnation that it logged */
  refuse_earlier_leases, /* ... and confirms only that one's lease */
  read_needs_lease,      /* a read is answered under a lease */
  lease_from_asking,     /* ... which runs from the question, not from the answer */
  start_waits,           /* the owner answers a start once the earlier leases have ended */
  wait_per_owner,        /* ... and a new owner waits afresh, since the start may have been dropped */
  retire_before_report,  /* the owner answers a retirement once that is committed */
  retirement_waits,      /* ... and the leases have ended */
  trim_keeps_position,   /* a trim leaves the last position in the log */
  trim_keeps_retirement  /* ... and the retirement */
};

hidden byte shown_write_is_served, sound_folder_is_admitted, retired_volume_is_silent, forgotten_write_is_not_served;

#define HOLDERS 2
#define COMMAND 2
#include "volumes/history.pml"
#include "volumes/lease.pml"

#define ABSENT 0
#define STOPPED 1
#define STARTING 2
#define SERVING 3
#define REFUSED 4

/* Each folder has one server at a time, by its lock file. */
typedef Server {
  byte phase;
  byte head;        /* in memory */
  byte synced;
  byte incarnation; /* the event of its start */
  byte heard;       /* the last position that it knows to be committed */
  byte saved_heard; /* the same, as far as its folder has that */
  bool has_asked;   /* the present owner, to log its start */
  bool has_begun_wait
};
Server server[2];

typedef Log {
  byte position;
  byte incarnation;
  bool is_retired
};
/* The owner's log: all of it, the part that is on its way to a quorum, and the part that has one. */
Log tail, sent, committed;

byte writes;  /* the events that are writes */
byte shown;   /* the writes that some answer has shown */
byte command; /* STARTING once it has asked the present owner, and STOPPED once it has reported */
byte reported_at; /* the committed position at that report */
byte faults;
Log backup;
byte backup_phase; /* STOPPED once it is taken, and SERVING once it is put back */
byte forgotten;    /* the writes that the nodes lost by that, and whose confirmation a folder had saved */

#define me server[s]
#define differ(a, b) \
  (a.position != b.position || a.incarnation != b.incarnation || a.is_retired != b.is_retired)

inline copy_log(to, from) {
  to.position = from.position;
  to.incarnation = from.incarnation;
  to.is_retired = from.is_retired
}

/* ---- Starts */

#define may_start(s) (server[s].phase == STOPPED && events < EVENTS)

inline start(s) {
  add_event_after(me.synced);
  printf("%d starts as event %d\n", s, events);
  me.phase = STARTING;
  me.head = events;
  me.synced = events;
  me.incarnation = events
}

#define logged_position (keeps(check_against_tail) -> tail.position : committed.position)
#define has_position(s) \
  (keeps(compare_histories) -> holds(server[s].head, logged_position) \
                             : depth[server[s].head] >= depth[logged_position])
#define is_ahead(s) (depth[server[s].saved_heard] > depth[tail.position])

/* It asks each new owner again. The check and the append are one step. */
#define may_log_start(s) (server[s].phase == STARTING && !server[s].has_asked && !tail.is_retired)

inline log_start(s) {
  if
  :: (has_position(s) || !keeps(start_has_position)) && !(is_ahead(s) && keeps(refuse_if_ahead)) ->
     printf("the owner logs the start of %d\n", s);
     tail.incarnation = me.incarnation;
     tail.position = (keeps(start_logs_position) -> me.head : tail.position);
     me.has_asked = true;
     if
     :: keeps(wait_per_owner) || !me.has_begun_wait -> me.has_begun_wait = true; begin_wait(s)
     :: else
     fi
  :: else ->
     printf("the owner refuses %d\n", s);
     check(sound_folder_is_admitted, server[1].phase != ABSENT || backup_phase == SERVING);
     me.phase = REFUSED
  fi
}

#define may_serve(s) (server[s].has_asked && committed.incarnation == server[s].incarnation)

inline serve(s) {
  printf("%d serves\n", s);
  check(forgotten_write_is_not_served, (chain[me.head] & forgotten) == 0);
  me.phase = SERVING;
  me.heard = me.head;
  me.has_asked = false;
  me.has_begun_wait = false;
  if
  :: keeps(start_waits) -> end_wait(s)
  :: else
  fi
}

/* ---- Calls */

#define is_current(s) (tail.incarnation == server[s].incarnation && !tail.is_retired)
#define may_write(s) (server[s].phase == SERVING && events < EVENTS)

inline write(s) {
  add_event_after(me.head);
  printf("%d writes event %d\n", s, events);
  writes = writes | (1 << events);
  me.head = events
}

#define may_sync(s) (server[s].phase == SERVING && server[s].synced != server[s].head)

inline sync(s) { me.synced = me.head }

#define to_save(s) (keeps(save_only_confirmed) -> server[s].heard : server[s].synced)
#define may_save(s) (REWINDS && server[s].phase == SERVING && server[s].saved_heard != to_save(s))

inline save(s) { me.saved_heard = to_save(s) }

#define to_log(s) (keeps(sync_before_logging) -> server[s].synced : server[s].head)
#define may_log(s) \
  (server[s].phase == SERVING && to_log(s) != server[s].heard && tail.position != to_log(s) && \
   (is_current(s) || !keeps(refuse_earlier_writes)))

inline log(s) {
  printf("the owner logs position %d\n", to_log(s));
  tail.position = to_log(s)
}

/* The answers to writes leave as the news of their commit arrives, and may take any time. */
#define to_confirm(s) (keeps(reply_after_commit) -> committed.position : server[s].synced)
#define may_confirm(s) \
  (server[s].phase == SERVING && to_confirm(s) > server[s].heard && holds(server[s].head, to_confirm(s)))

inline confirm(s) {
  me.heard = to_confirm(s);
  printf("%d confirms the writes through %d\n", s, me.heard);
  check(shown_write_is_served, covers(chain[me.heard], shown));
  check(retired_volume_is_silent, command != STOPPED || holds(reported_at, me.heard));
  shown = shown | (chain[me.heard] & writes)
}

#define may_ask(s) \
  ((server[s].phase == SERVING || server[s].has_asked) && \
   (is_current(s) || !keeps(refuse_earlier_leases)))
#define may_take(s) lease[s].is_asked
#define may_read(s) \
  (server[s].phase == SERVING && (lease[s].is_held || !keeps(read_needs_lease)) && \
   (server[s].head == server[s].heard || !keeps(read_after_commit)))

inline read(s) {
  printf("%d answers a read at %d\n", s, me.head);
  check(shown_write_is_served, covers(chain[me.head], shown));
  check(retired_volume_is_silent, command != STOPPED);
  shown = shown | (chain[me.head] & writes)
}

/* ---- The shard, the command, and faults */

inline retire() {
  printf("the owner logs the retirement\n");
  tail.is_retired = true;
  command = STARTING;
  begin_wait(COMMAND)
}

inline report() {
  printf("the command reports\n");
  command = STOPPED;
  reported_at = committed.position;
  if
  :: keeps(retirement_waits) -> end_wait(COMMAND)
  :: else
  fi
}

/* A new owner knows only what it reads in the log, which may have been trimmed. */
inline change_owner() {
  printf("the owner changes\n");
  faults++;
  server[0].has_asked = false;
  server[1].has_asked = false;
  command = (command == STARTING -> ABSENT : command);
  committed.position = (keeps(trim_keeps_position) -> committed.position : 0);
  committed.is_retired = committed.is_retired && keeps(trim_keeps_retirement);
  copy_log(tail, committed);
  copy_log(sent, committed)
}

#define may_crash(s) (faults < FAULTS && server[s].phase >= STARTING && server[s].phase <= SERVING)

inline crash(s) {
  printf("%d crashes\n", s);
  faults++;
  me.phase = STOPPED;
  me.head = 0;
  me.heard = 0;
  me.incarnation = 0;
  me.has_asked = false;
  me.has_begun_wait = false;
  drop_lease(s)
}

inline take_copy() {
  printf("the folder is copied at %d\n", server[0].synced);
  server[1].phase = STOPPED;
  server[1].synced = server[0].synced
}

inline back_up() {
  backup_phase = STOPPED;
  copy_log(backup, committed)
}

/* The processes go back with the nodes, and so forget what they were shown. */
inline rewind() {
  printf("the nodes go back to %d\n", backup.position);
  backup_phase = SERVING;
  copy_log(committed, backup);
  change_owner();
  forgotten = chain[server[0].saved_heard] & writes & ~chain[backup.position];
  shown = shown & chain[backup.position]
}

init {
  server[0].phase = SERVING;
end:
  do
  for_two(may_start, start)
  for_two(may_log_start, log_start)
  for_two(may_serve, serve)
  for_two(may_write, write)
  for_two(may_sync, sync)
  for_two(may_save, save)
  for_two(may_log, log)
  for_two(may_confirm, confirm)
  for_two(may_ask, ask_for_lease)
  for_two(may_take, take_lease)
  for_two(may_read, read)
  for_two(may_crash, crash)
  step(differ(sent, tail), copy_log(sent, tail))
  step(differ(committed, sent), copy_log(committed, sent))
  step(faults < FAULTS, change_owner())
  step(!REWINDS && server[1].phase == ABSENT, take_copy())
  step(REWINDS && backup_phase == ABSENT, back_up())
  step(backup_phase == STOPPED && server[0].phase == STOPPED, rewind())
  step(RETIRES && command == ABSENT, retire())
  step(command == STARTING && (committed.is_retired || !keeps(retire_before_report)), report())
  od
}
