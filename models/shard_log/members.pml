/* Changes of members: one entry puts both sets in force, and a later one only the new set */

#define ADD 1
#define REMOVE 2
#define REPLACE 4
#define KEEP 8
#define is_member(n) ((replica[n % REPLICAS].sets & in_force[mine.end]) != 0)
#define members_now (is_member(0) + is_member(1) + is_member(2) + \
                     (REPLICAS > 3 && is_member(3)) + (REPLICAS > 4 && is_member(4)) + \
                     (REPLICAS > 5 && is_member(5)))
#define may_change(move) \
  (((MOVES) & move) && may_append && changes < CHANGES && !is_joint(in_force[mine.end]) && \
   mine.committed == mine.end)
#define may_add (may_change(ADD) && members_now < REPLICAS)
/* A lone member believes its disk, so a shard that is to survive an old one keeps two. */
#define may_remove(n) (n < REPLICAS && may_change(REMOVE) && is_member(n) && members_now > 2)
#define may_replace(n) \
  (n < REPLICAS && may_change(REPLACE) && is_member(n) && members_now < REPLICAS)

inline begin_change(leaver, joiners) {
  changes++;
  found = joiners;
  each (i, 0, REPLICAS - 1) {
    if
    :: is_member(i) && i != leaver -> replica[i].sets = replica[i].sets | bit_of(changes)
    :: !is_member(i) && found > 0 -> replica[i].sets = replica[i].sets | bit_of(changes); found--
    :: else
    fi
  }
  printf("%d proposes that %d leaves and %d join\n", _pid - 1, leaver, joiners);
  append_next(in_force[mine.end] | bit_of(changes))
}

#define remove(n) begin_change(n, 0)
#define replace(n) begin_change(n, 1)

#define may_end_change \
  (may_append && is_joint(in_force[mine.end]) && \
   (mine.committed == mine.end || !keeps(joint_until_committed)))

#define may_follow_change \
  (may_append && changes == CHANGES && mine.end > 0 && !is_joint(in_force[mine.end]) && \
   holds(mine.end, mine.end - 1) && is_joint(in_force[mine.end - 1]))
