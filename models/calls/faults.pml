/* What can go wrong. */

/* Outbox::rewind */
inline rewind() {
  each_call (j) {
    me.call[j].sent = me.call[j].sent && !keeps(resend);
    me.call[j].recalled = false
  }
  me.ending = (me.ending == SENT -> 0 : me.ending);
  me.settled = 0
}

inline open_link() {
  links++;
  me.link = links;
  my_link.ballot = me.ballot
}

/* What was on its way to the server may still arrive. */
inline lose_link() {
  printf("life %d loses link %d\n", who, me.link);
  stop_listening(me.link);
  open_link();
  rewind()
}

#define keep_fact(fact) fact = (fact == COMMITTED && keeps(replay) -> COMMITTED : 0)

/* A checkpoint and the log after it give the image as it was at the last commit. */
inline restore() {
  each_call (j) {
    keep_fact(me.call[j].started);
    keep_fact(me.call[j].answered);
    keep_fact(me.call[j].cancelled);
    me.call[j].op = (me.call[j].started -> me.call[j].op : 0);
    me.call[j].sequence = (me.call[j].started -> me.call[j].sequence : 0);
    me.call[j].outcome = (me.call[j].answered -> me.call[j].outcome : 0);
    me.call[j].sent = false;
    me.call[j].recalled = false
  }
  keep_fact(me.exited);
  me.ending = 0;
  me.settled = 0
}

inline resume_here() {
  printf("the process is resumed on the same node\n");
  withdraw_calls();
  restore()
}

/* The old owner may have crashed, in which case it simply never moves again. */
inline take_over() {
  printf("another node takes the shard over\n");
  if
  :: life[ZOMBIE].runs -> stop_listening(life[ZOMBIE].link)
  :: else
  fi;
  copy(now.life[1], now.life[0]);
  me.ballot++;
  open_link();
  restore()
}

/* Each life connects again. Nothing is left of its old link, so the model uses that again. */
inline restart_server() {
  printf("the server restarts\n");
  copy(now.memory, now.disk);
  if
  :: !keeps(fence_saved) -> memory.fence = 0
  :: !keeps(record_with_effect) ->
     memory.mark = 0;
     each (i, 1, CALLS) { memory.record[i] = 0; memory.fingerprint[i] = 0 }
  :: else
  fi;
  each (i, 0, FAULTS) {
    j = link[i].ballot;
    clear(now.link[i]);
    link[i].ballot = j
  }
  each (who, OWNER, ZOMBIE) { rewind() }
  who = OWNER
}
