/*
 * A shard of three, whose node 2 has two machines. Each of the other nodes may name either in its
 * site.toml, and change its mind at any time (docs/design/verification.md).
 *
 * Replicas 0 and 1 are the other nodes, and 2 and 3 the machines. A log is only its length, and a
 * commit takes one step. FAULTS bounds the restarts, and RANKS the ranks.
 */

#include "checking.pml"

mtype = {
  nothing,
  outrank,            /* A boot at another address must outrank all that were believed. */
  keep_rank,          /* One at the same address must have their rank. */
  prove_again,        /* A machine takes a rank only with a new boot, and gives up its proof. */
  save_rank           /* A higher rank is on the witness's disk before it gets a session. */
};

hidden byte committed_is_never_lost;

#define higher(a, b) ((a) > (b) -> (a) : (b))
#define has(set, number) (((set) >> (number)) & 1)
#define bit_of(number) (1 << (number))

byte head[4], committed, faults;
bool proven[4];
/* Who has answered in this boot, and the best log among them. */
byte answered[4], target[4];
/* Of each machine's boot. A start may have lost it. */
byte rank[4];
hidden byte wanted;

/* Where a witness last believed node 2 to be, and the highest rank: in memory, and on its disk. */
byte machine[2], known[2], saved_machine[2], saved_known[2];
/* The machine that it has a session with, or 0. */
byte session[2];

#define in_touch(a, b) (a < 2 && b < 2 || a < 2 && session[a] == b || b < 2 && session[b] == a)
#define node_of(r) (r > 2 -> 2 : r)

inline forget_proof(r) { proven[r] = false; answered[r] = 0; target[r] = 0 }

inline draw_boot(m, its_rank) {
  rank[m] = its_rank;
  session[0] = (session[0] == m -> 0 : session[0]);
  session[1] = (session[1] == m -> 0 : session[1])
}

#define needed(w, m) (m != machine[w] -> known[w] + keeps(outrank) : known[w] * keeps(keep_rank))

inline meet(w, m) {
  if
  :: rank[m] < needed(w, m) ->
     if
     :: needed(w, m) <= RANKS ->
        wanted = needed(w, m);
        draw_boot(m, wanted);
        if
        :: keeps(prove_again) -> forget_proof(m)
        :: else
        fi
     :: else
     fi
  :: else ->
     machine[w] = m;
     known[w] = higher(known[w], rank[m]);
     session[w] = (saved_known[w] == known[w] || !keeps(save_rank) -> m : 0)
  fi
}

inline answer(r, from) {
  answered[r] = answered[r] | bit_of(node_of(from));
  target[r] = higher(target[r], head[from]);
  if
  :: answered[r] == 7 - bit_of(node_of(r)) ->
     head[r] = higher(head[r], target[r]);
     forget_proof(r);
     proven[r] = true
  :: else
  fi
}

active proctype site() {
  byte a, b;

  atomic {
    proven[0] = true; proven[1] = true; proven[2] = true;
    each (a, 0, 1) { machine[a] = 2; saved_machine[a] = 2; session[a] = 2 }
    a = 0
  }
end:
  do
  :: atomic {
       select (a : 0 .. 3);
       select (b : 0 .. 3);
       if
       :: a < 2 && b >= 2 -> meet(a, b)
       :: a < 2 -> saved_machine[a] = machine[a]; saved_known[a] = known[a]
       :: a < 2 && faults < FAULTS ->
          faults++;
          forget_proof(a);
          session[a] = 0; machine[a] = saved_machine[a]; known[a] = saved_known[a]
       :: a >= 2 && faults < FAULTS -> faults++; forget_proof(a);
          wanted = (b > 1 -> rank[a] : 0);
          draw_boot(a, wanted)
       :: a != b && in_touch(a, b) && !proven[a] -> answer(a, b)
       :: a != b && in_touch(a, b) && proven[a] && proven[b] && committed < ENTRIES ->
          check(committed_is_never_lost, higher(head[a], head[b]) == committed);
          committed++;
          head[a] = committed; head[b] = committed
       :: skip
       fi;
       a = 0; b = 0
     }
  od
}
