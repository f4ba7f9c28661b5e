/*
 * Spares: two further replicas, with which half of the members can go on. The code gives them only
 * to four members. Searches with two can afford a change and a lost disk together.
 */

#define has_spares(set) has(SPARE_SETS, set)
#define is_spare_of(r, set) (has_spares(set) && (SWAPS -> !has(r.sets, set) : r.is_spare))

/* Of the reports that are counted, `found` are from members and `spares` are from spares. */
#define HALF (MEMBERS / 2)
#define is_quorum_with_spares \
  (found >= HALF - !keeps(two_members) && spares >= 1 + keeps(both_spares))

/* Each proof meets every quorum. A spare's own disk may be too old to say that it is a member. */
#define is_proof_with_spares \
  ((found >= HALF && (found + spares > HALF || !keeps(proof_meets_spares))) || \
   (me.is_spare && spares > 0 && !keeps(proof_of_spare)))

/* As with is_plenty, only the least sets of reports are gathered. */
#define role_has(n, role, field, number) \
  (replica[n % REPLICAS].is_spare == role && replica_has(n, field, number))
#define in_role(role, field, number) \
  (role_has(0, role, field, number) + role_has(1, role, field, number) + \
   role_has(2, role, field, number) + role_has(3, role, field, number) + \
   role_has(4, role, field, number) + role_has(5, role, field, number))
#if SPARES > 0 && CHANGES == 0
#define is_of_use_to_quorum(b) \
  (in_role(false, counted, b) < 3 - (!me.is_spare && in_role(true, counted, b) > 0))
#define is_of_use_to_proof(r) \
  (replicas_with(answered, r.nonce) < 3 && (!me.is_spare || in_role(true, answered, r.nonce) == 0))
#else
#define is_of_use_to_quorum(b) true
#define is_of_use_to_proof(r) true
#endif

/*
 * SpareWatch::release. A member's word that it has the committed entries may be old by the time
 * that a spare acts. A release of an empty spare is as if it had copied them first.
 */
#define is_awaited_by_spares \
  (DROPS && committed > 0 && (me.sets & in_force[committed]) && !is_joint(in_force[committed]) && \
   !me.has_told)
#define may_tell (is_awaited_by_spares && is_proven(me) && holds(me.head, committed))

inline tell() {
  printf("%d tells the spares that it has entry %d\n", _pid - 1, committed);
  me.has_told = true
}

#define may_drop \
  ((SWAPS -> !(me.sets & in_force[committed]) : me.is_spare) && !me.dropped && \
   me.head == committed && committed > 0 && \
   (replicas_with(has_told, 0) > HALF || !keeps(spare_keeps_entries)))

inline drop() {
  printf("%d drops its entries\n", _pid - 1);
  me.dropped = keeps(spare_keeps_head);
  me.head = (keeps(spare_keeps_head) -> me.head : 0)
}
