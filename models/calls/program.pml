/* The program and its log: World, Tape, Recorder */

#define me life[who]
#define my_link link[me.link]
#define is_live (me.runs && !me.exited)
#define has_room (my_link.requests < CALLS)
#define is_open(n) (me.call[n].started && !me.call[n].answered)

/* Whether `test` holds for any of the first `n` calls. */
#define any_before(n, test) \
  ((n > 0 && test(0)) || (n > 1 && test(1 % CALLS)) || (n > 2 && test(2 % CALLS)) || \
   (n > 3 && test(3 % CALLS)))
#define any_call(test) (test(0) || test(1) || test(2 % CALLS) || test(3 % CALLS))

#define is_close(n) (me.call[n].op == CLOSE)
#define is_unstarted(n) (!me.call[n].started)
#define may_start (is_live && any_call(is_unstarted) && !any_call(is_close))
/* What a zombie can no longer commit never leaves, unless it is a read. */
#define may_start_write (may_start && who == OWNER)

inline start(operation) {
  i = 0;
  j = 0;
  do
  :: me.call[i].started -> j = me.call[i].sequence; i++
  :: else -> break
  od;
  printf("life %d starts call %d, with operation %d\n", who, i, operation);
  me.call[i].op = operation;
  me.call[i].sequence = j + is_write(operation);
  me.call[i].started = MADE
}

#define may_cancel(n) \
  (is_live && who == OWNER && cancels > 0 && is_open(n) && !me.call[n].cancelled && !is_close(n))

inline cancel(n) {
  printf("life %d cancels call %d\n", who, n);
  cancels--;
  me.call[n].cancelled = MADE
}

/* World::has_writes_outstanding. `perdure kill` does not even wait for those. */
#define may_exit (is_live && who == OWNER && exits > 0)

inline exit_program() {
  printf("life %d exits\n", who);
  exits--;
  me.exited = MADE
}

#define commit_fact(fact) fact = (fact -> COMMITTED : 0)
#define has_news(n) \
  (me.call[n].started == MADE || me.call[n].answered == MADE || me.call[n].cancelled == MADE)
#define may_commit (who == OWNER && (me.exited == MADE || any_call(has_news)))

inline commit() {
  printf("the log commits\n");
  each_call (i) {
    commit_fact(me.call[i].started);
    commit_fact(me.call[i].answered);
    commit_fact(me.call[i].cancelled)
  }
  commit_fact(me.exited)
}
