/*
 * The members of etcd lose their disks, go back to old ones, are damaged and are stopped. Their
 * keepers set data aside, and empty members join a cluster or found one (docs/design/verification.md).
 */

#include "checking.pml"

mtype = {
  nothing,
  found_by_majority, /* Empty members found a cluster only if the rest cannot be a quorum. */
  fresh_token,       /* Each founding gives its members IDs that no earlier member had. */
  condemn_dead,      /* A member that dies of its data sets that aside. */
  condemn_stranded,  /* So does one that reaches a majority of the parts, and has no quorum. */
  spare_fellows      /* But not if most of its cluster's voters run, and know each other. */
};

hidden byte one_history, sound_majority_keeps_data, quorum_returns;

#define ALL ((1 << MEMBERS) - 1)
#define has(set, member) (((set) >> (member)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define is_majority(set) (2 * count(set) > MEMBERS)

/* By the founding that made it. 0 is an empty folder. */
byte cluster[MEMBERS];
byte token[MEMBERS];
/* The ID that each member's data has for each part. Removing and adding a part gives it another. */
byte ids[MEMBERS * MEMBERS];
#define id(member, part) ids[(member) * MEMBERS + (part)]
byte up = ALL, damaged, foundings = 1, last_id, faults;
/* A copy of member 0's disk. */
byte old_cluster, old_token, old_ids[MEMBERS];

#define runs(member) (has(up, member) && !has(damaged, member) && cluster[member] != 0)
#define is_empty(member) (has(up, member) && cluster[member] == 0)
#define knows(a, b) (token[a] == token[b] && id(a, b) == id(b, b))
#define are_fellows(a, b) (b < MEMBERS && runs(b) && knows(a, b) && knows(b, a))
#define fellows(a) (are_fellows(a, 0) | are_fellows(a, 1) << 1 | are_fellows(a, 2) << 2)
#define has_quorum(a) (runs(a) && is_majority(fellows(a)))
#define any_quorum (has_quorum(0) || has_quorum(1) || has_quorum(2))
#define empties (is_empty(0) | is_empty(1) << 1 | is_empty(2) << 2)
/* One that dies at each start answers nobody. */
#define reached (up & ~damaged)

inline empty_folder(member) {
  cluster[member] = 0; token[member] = 0; damaged = damaged & ~(1 << member);
  each(i, 0, MEMBERS - 1) { id(member, i) = 0 }
  i = 0
}

/* Members with each other's IDs replicate one log, whichever foundings they are from. */
inline check_fellows(member) {
  each(i, 0, MEMBERS - 1) {
    check(one_history, !runs(member) || !are_fellows(member, i) || cluster[i] == cluster[member])
  }
  i = 0
}

inline join(member, witness) {
  last_id++;
  each(i, 0, MEMBERS - 1) {
    if
    :: i != witness && are_fellows(witness, i) -> id(i, member) = last_id
    :: else
    fi
  }
  id(witness, member) = last_id;
  each(i, 0, MEMBERS - 1) { id(member, i) = id(witness, i) }
  cluster[member] = cluster[witness]; token[member] = token[witness];
  i = 0
}

proctype part(byte me) {
  byte i, founders;

end_idle:
  do
  :: atomic { is_empty(me) && has_quorum((me + 1) % MEMBERS) -> join(me, (me + 1) % MEMBERS) }
  :: atomic {
       is_empty(me) && (is_majority(empties) || !keeps(found_by_majority)) ->
       check(sound_majority_keeps_data, !any_quorum);
       foundings++; founders = empties;
       each(i, 0, MEMBERS - 1) {
         if
         :: has(founders, i) -> cluster[i] = foundings; token[i] = (keeps(fresh_token) -> foundings : 1)
         :: else
         fi
       }
       founders = 0; check_fellows(me)
     }
  :: atomic { has(up, me) && has(damaged, me) && keeps(condemn_dead) -> empty_folder(me) }
  /* It is of another cluster than the one that has a quorum, or that has removed it. */
  :: atomic { runs(me) && !has_quorum(me) && any_quorum -> empty_folder(me) }
  /* An overloaded cluster serves no read either, so having a quorum does not prevent this step. */
  :: atomic {
       keeps(condemn_stranded) && runs(me) && is_majority(reached) &&
       (!is_majority(fellows(me)) || !keeps(spare_fellows)) ->
       check(sound_majority_keeps_data, !has_quorum(me));
       empty_folder(me)
     }
  :: atomic { faults < FAULTS && cluster[me] != 0 -> faults++; empty_folder(me) }
  :: atomic { faults < FAULTS && cluster[me] != 0 -> faults++; damaged = damaged | 1 << me }
  :: atomic { faults < FAULTS && has(up, me) -> faults++; up = up & ~(1 << me) }
  :: atomic { faults < FAULTS && !has(up, me) -> faults++; up = up | 1 << me; check_fellows(me) }
  :: atomic {
       me == 0 && old_cluster == 0 && runs(0) -> old_cluster = cluster[0]; old_token = token[0];
       each(i, 0, MEMBERS - 1) { old_ids[i] = id(0, i) }
       i = 0
     }
  :: atomic {
       me == 0 && old_cluster != 0 && faults < FAULTS -> faults++;
       cluster[0] = old_cluster; token[0] = old_token;
       each(i, 0, MEMBERS - 1) { id(0, i) = old_ids[i] }
       check_fellows(0)
     }
  od
}

init {
  byte i;

  assert(MEMBERS == 3);
  atomic {
    each(i, 0, MEMBERS - 1) { cluster[i] = 1; token[i] = 1; run part(i) }
  }
  timeout;
  check(quorum_returns, any_quorum || !is_majority(up))
}
