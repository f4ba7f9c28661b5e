/*
 * One shard's log, as src/store/log keeps it. docs/design/verification.md says what is left out, and why
 * each shortcut here allows all that the code can do.
 *
 * Bounds, given with -D:
 *   REPLICAS   3 to 6 nodes, of which the first MEMBERS start in the shard
 *   BALLOTS    at most 4
 *   ENTRIES    for each ballot, its opening entry included; at most 9 in all
 *   FAULTS     restarts; at most 3
 *   DISKS      what a restart may find: any of INTACT, OLD, WIPED and ROTTEN, joined by +; with
 *              TOMBSTONE, a removed member that drops its log counts as a fault too
 *   CHANGES    of members, at most 2; the only record is then one right after the last
 *   MOVES      what a change may be: any of ADD, REMOVE, REPLACE and KEEP, joined by +
 *   SPARES     0, or 2 if the last two nodes are spares
 *   SPARE_SETS the sets that have them: 1 for the first, plus 2 for the one after a change
 *   SWAPS      1 if the member that leaves takes the place of the spare that joins
 *   DROPS      1 if a spare may drop its entries
 *   FAILING    who may restart: A_MEMBER, A_SPARE or both, joined by +
 */

#include "checking.pml"

#ifndef SPARES
#define SPARES 0
#define DROPS 0
#define FAILING A_MEMBER
#endif

#ifndef SWAPS
#define SWAPS 0
#endif

#ifndef SPARE_SETS
#define SPARE_SETS (SPARES > 0)
#endif

/* The rules. */
mtype = {
  nothing,
  majority,                 /* a quorum is more than half of the members */
  node_in_ballot,           /* no two nodes take one ballot */
  vote_is_promise,          /* a vote counts only once its promise is synced */
  adopt_best_log,           /* a candidate's log is as good as each voter's */
  ack_needs_promise,        /* a replica that has promised a higher ballot is not counted */
  ack_own_ballot,           /* only entries of the owner's own ballot are counted */
  replace_by_better,        /* entries give way only to the owner's log, or to a better one */
  proof,                    /* a replica that has just started counts for nothing */
  proof_nonce,              /* answers are made after the boot that they prove */
  proof_answers,            /* a proof takes members - quorum + 1 others */
  proof_promise,            /* ... and their highest promise */
  proof_log,                /* ... and their best log */
  proof_whole,              /* a replica that is known to be empty does not answer */
  crash_vectors,            /* a quorum's members agree on each other's boots */
  crash_vectors_equal,      /* ... exactly, since a restart forgets which boots it has seen */
  one_old_disk,             /* assumed of the faults: while a disk is old, no other is lost */
  joint_commit,             /* during a change, a commit needs a quorum of both sets */
  joint_election,           /* ... and so does an election */
  same_sets_for_election,   /* a candidate resigns if the log that it copies has other members */
  joint_until_committed,    /* a change ends only once its start is committed */
  proof_follows_log,        /* a proof is by the members that the log names when it ends */
  return_after_removal,     /* a tombstone counts again only once its log holds its removal */
  tombstone_again,          /* a former member that has lost its disk is given its tombstone */
  shed_tail_disowned,       /* a replica that gives up a rotten tail no longer answers proofs */
  both_spares,              /* two members need both spares for a quorum */
  two_members,              /* ... and both spares need two members */
  proof_meets_spares,       /* a proof also takes a third member, or a spare */
  proof_of_spare,           /* ... and a spare's own proof takes no less */
  spare_keeps_entries,      /* a spare keeps its entries until three members have them */
  spare_keeps_head          /* ... and then still votes with its head */
};

/* The properties. */
hidden byte one_tenure_for_a_ballot, committed_is_never_changed, committed_is_never_lost;

#define bit_of(number) (1 << (number))
#define has(mask, number) (((mask) >> (number)) & 1)
#define higher(a, b) ((a) > (b) -> (a) : (b))

/*
 * Entries are numbered in the order of their positions, so the better log has the greater head.
 * Entry 0 is the head of an empty log.
 */
#define LAST_ENTRY (BALLOTS * ENTRIES)
#define opening_of(b) (((b) - 1) * ENTRIES + 1)
#define ballot_of(e) (((e) + ENTRIES - 1) / ENTRIES)
#define exists(e) (chain[e] != 0)
#define holds(head, e) has(chain[head], e)

short chain[LAST_ENTRY + 1];   /* the entries of the log that ends here, as a mask */
byte in_force[LAST_ENTRY + 1]; /* its sets of members, as a mask: two during a change */

/* A replica names no other, so that states which differ only in their order can be merged. */
typedef Replica {
  unsigned promise : 3;        /* synced, like head and whole */
  unsigned head : 4;
  unsigned whole : 1;
  unsigned nonce : 3;          /* of its boot, or 0 once it is proven */
  unsigned answered : 6;       /* the nonces that it has answered */
  unsigned stands : 1;         /* for its promise, or leads it */
  unsigned took : 5;           /* the ballots that end in its node number */
  unsigned catching_up : 1;
  unsigned sets : 3;           /* those that it is a member of */
  unsigned first_sets : 3;     /* without proof_follows_log: those in force when it started */
  unsigned old : 1;            /* the faults' own notes, until it is proven */
  unsigned wiped : 1;
  unsigned is_spare : 1;       /* of the first set */
  unsigned dropped : 1;        /* a spare that has its head, and no entries */
  unsigned has_told : 1;       /* a member that has told the spares that it has all committed */
  unsigned removed_by : 3;     /* a tombstone's: the set that it was left out of */
  /* Masks of ballots, for the quorum that the claimant of each is gathering: */
  unsigned counted : 5;        /* its report is in it, or on its way there */
  unsigned outdated : 5;       /* that report is from an earlier boot */
  unsigned barred : 5          /* its crash vector now differs from that of a counted report */
};
Replica replica[REPLICAS];

typedef Ballot {
  unsigned taken : 1;
  unsigned claimed : 1;        /* somebody stands for it or leads it */
  unsigned leading : 1;
  unsigned led : 1;            /* now, or earlier */
  unsigned sets : 3;           /* those in force when the candidate stood */
  unsigned gathering : 1;      /* some report is counted */
  unsigned reported : 4;       /* the best head among votes, or the least among acknowledgements */
  unsigned end : 4;            /* the owner's head in memory; its disk follows like any other */
  unsigned committed : 4
};
Ballot ballot[BALLOTS + 1];

/* The highest promise and the best head among the answers to one nonce. */
typedef Answers {
  unsigned promise : 3;
  unsigned head : 4
};
Answers answers[FAULTS + 1];

bit catching_up;
byte faults;
byte changes;
byte committed;                /* the head of the longest log that any owner has called committed */

/* Scratch, within one step. */
hidden byte i, set, size, found, spares, enough, wanted, chosen, was_catching_up;

#define me replica[_pid - 1]
#define is_proven(r) (r.nonce == 0)
#define quorum_of(members) ((members) / 2 + keeps(majority))
#define is_joint(sets) (((sets) & ((sets) - 1)) != 0)
#define newest(sets) ((sets) >= 4 -> 4 : ((sets) >= 2 -> 2 : 1))

#include "shard_log/spares.pml"
#include "shard_log/quorums.pml"
#include "shard_log/ballots.pml"
#include "shard_log/members.pml"
#include "shard_log/intake.pml"
#include "shard_log/proof.pml"
#include "shard_log/faults.pml"
#include "shard_log/steps.pml"

proctype Node() {
end:
  do
#if CHANGES > 0
  for_ballots(report, may_stand, stand)
#else
  for_ballots(step, may_stand, stand)
#endif
  for_ballots(report, may_vote, vote)
  one(step, may_adopt, lead_if_elected, 0)
  for_entries(step, may_adopt, lead_if_elected)
  for_entries(catch_up, may_take_from, take_from)
  for_ballots(report, may_acknowledge, acknowledge)
#if CHANGES > 0
  step(may_add, begin_change(-1, 1))
  step(may_change(KEEP), begin_change(-1, 0))
  for_replicas(step, may_remove, remove)
  for_replicas(step, may_replace, replace)
  step(may_end_change, append_next(newest(in_force[mine.end])))
  step(may_follow_change, append_next(in_force[mine.end]))
#else
  step(may_append, append_next(in_force[mine.end]))
#endif
#if DROPS
  report(may_tell, tell())
  step(may_drop, drop())
#endif
#if FAULTS > 0
  for_replicas(report, may_answer, answer)
  report(may_answer_early, report_to(faults + 1))
  report(may_try_proof, prove_if_answered())
  step(may_fail(INTACT), printf("%d restarts\n", _pid - 1); restart())
  step(may_fail(OLD), lose_disk_if_allowed(OLD))
  step(may_fail(WIPED), lose_disk_if_allowed(WIPED))
  step(may_fail(ROTTEN), lose_disk_if_allowed(ROTTEN))
  step(may_be_reminded, be_reminded())
  step(may_leave, leave())
#endif
  od
}

/*
 * The shard starts with an owner at ballot 1, and entry 0 stands for all that came before. A node
 * that may join has caught up so far, and has been proven.
 */
init {
  atomic {
    d_step {
      chain[0] = 1;
      in_force[0] = 1;
      each (i, 0, REPLICAS - 1) {
        replica[i].sets = i < MEMBERS;
        replica[i].is_spare = i >= REPLICAS - SPARES;
        replica[i].whole = true;
        replica[i].promise = 1
      }
      replica[0].stands = true;
      replica[0].took = bit_of(1);
      ballot[1].taken = true;
      ballot[1].claimed = true;
      ballot[1].leading = true;
      ballot[1].led = true
    }
    do
    :: _nr_pr <= REPLICAS -> run Node()
    :: else -> break
    od
  }
}
