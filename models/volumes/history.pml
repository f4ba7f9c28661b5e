/* Histories that branch. Each event follows one other, and event 0 stands for all that came before. */

#define has(mask, number) (((mask) >> (number)) & 1)
#define covers(mask, other) (((other) & ~(mask)) == 0)

byte chain[EVENTS + 1] = 1; /* the events of the history that ends here, as a mask */
byte depth[EVENTS + 1];
byte events;                /* the newest */

#define holds(head, e) has(chain[head], e)

inline add_event_after(previous) {
  events++;
  chain[events] = chain[previous] | (1 << events);
  depth[events] = depth[previous] + 1
}

/* A step of the search, and one for each of two or three numbers. */
#define step(guard, action) :: d_step { guard -> action; skip }
#define for_two(guard, action) step(guard(0), action(0)) step(guard(1), action(1))
#define for_three(guard, action) for_two(guard, action) step(guard(2), action(2))
