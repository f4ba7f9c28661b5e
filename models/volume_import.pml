/*
 * The first start of an earlier release's site. Its nodes' logs have a server's position, which a
 * coordinator gathers into a new volume shard. Nodes and the coordinator crash at any point.
 * The code is src/legacy/node/old_positions.cc, src/legacy/volumes/import.cc and src/coordinator/coordinator.cc.
 *
 * Bounds, given with -D:
 *   LOSSES  nodes whose disks are wiped
 *   WIPES   times that the control store loses its plan
 */

#include "checking.pml"

mtype = {
  nothing,
  save_before_trim,   /* a node saves its positions before its log may be trimmed */
  first_save_stays,   /* ... and a later start does not save them afresh */
  hear_every_node,    /* a plan needs every node's answer */
  take_highest,       /* ... and has the highest of them */
  create_with_record, /* the shard is created with that, and is not sent it afterwards */
  never_if_used       /* no shard is created that some node has used */
};

hidden byte i, shard_has_shown_position;

#define NODES 4
#define OLD 1 /* the last position that the earlier release showed */
#define NEW 2 /* one that the volume shard logs */

typedef Node {
  byte log;
  byte saved;
  bool has_saved;
  bool is_running;
  bool has_used_shard
};
Node node[NODES];

/* The coordinator's round. */
bool heard[NODES];
byte answers;
byte gathered;

bool has_plan;
byte planned;
bool is_uncreated;

bool shard_exists;
byte shard_position;
byte shown = OLD;
byte losses, wipes;

#define step(guard, action) :: d_step { guard -> action; skip }
#define for_four(guard, action) \
  step(guard(0), action(0)) step(guard(1), action(1)) \
  step(guard(2), action(2)) step(guard(3), action(3))

/* ---- Nodes */

#define may_start(n) !node[n].is_running

inline save(n) {
  node[n].saved = node[n].log;
  node[n].has_saved = true
}

inline start(n) {
  printf("%d starts\n", n);
  node[n].is_running = true;
  if
  :: keeps(save_before_trim) && !(node[n].has_saved && keeps(first_save_stays)) -> save(n)
  :: else
  fi
}

#define may_save(n) (node[n].is_running && !node[n].has_saved)
#define runs(n) node[n].is_running

inline trim(n) { node[n].log = 0 }

inline crash(n) { node[n].is_running = false }

#define may_wipe(n) (losses < LOSSES)

inline wipe(n) {
  printf("%d loses its disk\n", n);
  losses++;
  node[n].log = 0;
  node[n].saved = 0;
  node[n].has_saved = false;
  node[n].is_running = false;
  node[n].has_used_shard = false
}

/* ---- The coordinator */

#define may_answer(n) (!has_plan && !heard[n] && node[n].is_running && node[n].has_saved)

inline answer(n) {
  printf("%d answers %d\n", n, node[n].saved);
  heard[n] = true;
  answers++;
  gathered = (keeps(take_highest) && gathered > node[n].saved -> gathered : node[n].saved)
}

inline end_round() {
  each(i, 0, NODES - 1) { heard[i] = false };
  answers = 0;
  gathered = 0
}

#define may_plan (!has_plan && (answers == NODES || (answers > 0 && !keeps(hear_every_node))))

inline plan() {
  printf("the plan has %d\n", gathered);
  has_plan = true;
  planned = gathered;
  is_uncreated = true;
  end_round()
}

#define all_run (runs(0) && runs(1) && runs(2) && runs(3))
#define is_used \
  (node[0].has_used_shard || node[1].has_used_shard || node[2].has_used_shard || \
   node[3].has_used_shard)
#define may_create (is_uncreated && all_run && !(is_used && keeps(never_if_used)))

inline create() {
  printf("the shard is created\n");
  shard_exists = true;
  shard_position = (keeps(create_with_record) -> planned : 0)
}

inline wipe_plan() {
  printf("the control store is wiped\n");
  wipes++;
  has_plan = false;
  planned = 0;
  is_uncreated = false
}

/* ---- The shard. All but one node elect an owner, which judges a start and logs a write. */

#define may_serve_without(n) \
  (shard_exists && runs((n + 1) % NODES) && runs((n + 2) % NODES) && runs((n + 3) % NODES))

inline serve_without(n) {
  printf("the shard judges a start by %d\n", shard_position);
  check(shard_has_shown_position, shard_position >= shown);
  each(i, 1, NODES - 1) { node[(n + i) % NODES].has_used_shard = true };
  shard_position = NEW;
  shown = NEW
}

init {
  node[0].log = OLD;
  node[1].log = OLD;
  node[2].log = OLD;
end:
  do
  for_four(may_start, start)
  for_four(may_save, save)
  for_four(runs, trim)
  for_four(runs, crash)
  for_four(may_wipe, wipe)
  for_four(may_answer, answer)
  for_four(may_serve_without, serve_without)
  step(answers > 0, end_round())
  step(may_plan, plan())
  step(may_create, create())
  step(is_uncreated && shard_exists, is_uncreated = false)
  step(has_plan && wipes < WIPES, wipe_plan())
  od
}
