/*
 * Spares: two further replicas, with which two of four members can go on. The first set has them.
 * A change promotes one, and the new set has none.
 */

#define has_spares(set) (SPARES > 0 && (set) == 0)
#define is_spare_of(r, set) (has_spares(set) && r.is_spare)

/* Of the reports that are counted, `found` are from members and `spares` are from spares. */
#define is_quorum_with_spares (found >= 1 + keeps(two_members) && spares >= 1 + keeps(both_spares))

/* Each proof meets every quorum that its replica can have been in. */
#define is_proof_with_spares \
  (me.is_spare -> spares > 0 || found >= 2 + keeps(proof_of_spare) \
                : found >= 2 && (found + spares >= 3 || !keeps(proof_meets_spares)))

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
  (r.is_spare -> in_role(true, answered, r.nonce) == 0 && \
                 in_role(false, answered, r.nonce) < (me.is_spare -> 1 : 3) \
              : replicas_with(answered, r.nonce) < 3 && \
                (!me.is_spare || in_role(true, answered, r.nonce) == 0))
#else
#define is_of_use_to_quorum(b) true
#define is_of_use_to_proof(r) true
#endif

/* A member's word that it has the committed entries may be old by the time that a spare acts. */
#define is_awaited_by_spares (DROPS && committed > 0 && !me.is_spare && !me.has_told)
#define may_tell (is_awaited_by_spares && is_proven(me) && holds(me.head, committed))

inline tell() {
  printf("%d tells the spares that it has entry %d\n", _pid - 1, committed);
  me.has_told = true
}

#define told(n) replica[n % REPLICAS].has_told
#define may_drop \
  (me.is_spare && !me.dropped && me.head == committed && committed > 0 && \
   (told(0) + told(1) + told(2) + told(3) + told(4) + told(5) >= 3 || !keeps(spare_keeps_entries)))

inline drop() {
  printf("%d drops its entries\n", _pid - 1);
  me.dropped = keeps(spare_keeps_head);
  me.head = (keeps(spare_keeps_head) -> me.head : 0)
}
