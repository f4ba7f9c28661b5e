/* How a replica that has just started comes to count: Proof */

#define answers_needed(members) ((members) - quorum_of(members) + keeps(proof_answers))

#define may_answer(n) \
  (n < REPLICAS && n != _pid - 1 && !is_proven(replica[n]) && \
   !has(me.answered, replica[n].nonce) && (me.whole || !keeps(proof_whole)) && \
   is_of_use_to_proof(replica[n]) && \
   !is_plenty(replicas_with(answered, replica[n].nonce), answers_needed(MEMBERS)))

inline report_to(to_nonce) {
  me.answered = me.answered | bit_of(to_nonce);
  answers[to_nonce].promise = higher(answers[to_nonce].promise, me.promise);
  answers[to_nonce].head = higher(answers[to_nonce].head, me.head)
}

inline answer(n) {
  printf("%d answers %d with promise %d and head %d\n", _pid - 1, n, me.promise, me.head);
  report_to(replica[n].nonce);
  if
  :: keeps(crash_vectors) -> me.barred = me.barred | (replica[n].outdated & ~me.counted)
  :: else
  fi;
  /* Replica::on_session: a claimant that learns of a new boot drops the old one's report. */
  if
  :: me.stands && has(replica[n].outdated, me.promise) -> clear_quorum(me.promise)
  :: else
  fi
}

/* A tombstone that returns has no new nonce, so any report since its boot is an answer. */
#define may_answer_early \
  ((!keeps(proof_nonce) || (DISKS) & TOMBSTONE) && \
   faults < FAULTS && me.whole && !has(me.answered, faults + 1))

inline forget_answers() {
  answers[me.nonce].promise = 0;
  answers[me.nonce].head = 0;
  each (i, 0, REPLICAS - 1) { replica[i].answered = replica[i].answered & ~bit_of(me.nonce) }
  me.nonce = 0;
  me.first_sets = 0;
  me.removed_by = 0
}

#define proving_sets (keeps(proof_follows_log) -> in_force[me.head] : me.first_sets)
/* A step that turns out not to be possible must not end a replica's turn. */
#define keep_turn() catching_up = was_catching_up; me.catching_up = was_catching_up

#define holds_removal ((in_force[me.head] & (me.removed_by - 1)) == 0)
#define may_try_proof \
  (!is_proven(me) && (me.head >= answers[me.nonce].head || !keeps(proof_log)) && \
   (!me.removed_by || holds_removal || !keeps(return_after_removal)))

inline prove_if_answered() {
  enough = true;
  each (set, 0, CHANGES) {
    size = 0;
    found = 0;
    spares = 0;
    each (i, 0, REPLICAS - 1) {
      spares = spares + (is_spare_of(replica[i], set) && i != _pid - 1 &&
                         has(replica[i].answered, me.nonce));
      size = size + has(replica[i].sets, set);
      found = found + (has(replica[i].sets, set) && i != _pid - 1 &&
                       has(replica[i].answered, me.nonce))
    }
    enough = enough && (!has(proving_sets, set) ||
                        (has_spares(set) -> is_proof_with_spares : found >= answers_needed(size)))
  }
  if
  :: enough ->
     printf("%d is proven\n", _pid - 1);
     chosen = (keeps(proof_promise) -> answers[me.nonce].promise : 0);
     raise_promise(chosen);
     forget_answers();
     me.whole = true;
     me.old = false;
     me.wiped = false
  :: else -> keep_turn()
  fi
}
