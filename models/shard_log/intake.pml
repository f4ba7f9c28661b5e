/* Copying a log: Intake. A slice can come from any log that has ever existed. */

/* The log of the ballot that it has promised is better than its own, or holds nothing new. */
#define may_take_from(e) \
  (e <= LAST_ENTRY && exists(e) && !holds(me.head, e) && (e > me.head || !keeps(replace_by_better)))

inline take_from(e) {
  raise_promise(ballot_of(e));
  chosen = 1;
  do
  :: holds(e, chosen) && !holds(me.head, chosen) -> break
  :: else -> chosen++
  od;
  printf("%d takes entry %d from the log with head %d\n", _pid - 1, chosen, e);
  me.head = chosen;
  me.dropped = false
}
