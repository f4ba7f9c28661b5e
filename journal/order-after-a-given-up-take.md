# Order after a take that gave up

## The problem

Consumer A's timed `take` has removed message 1, but the reply does not arrive and A gives up. Consumer B gets message 2 before A's undoing reaches the server, and then message 1
(`given-up-take-is-overtaken`, and [the bug's note](bugs/given-up-message-was-overtaken.md)). Nothing is lost or repeated, but B sees the queue out of order.

## The attempt

Four designs were written as one Spin model, which is below, and each was checked for four properties. "A cut" is a lasting one between A and the server.

| Design | Order | A's timeout holds | B goes on | A failed call has no effect |
|---|---|---|---|---|
| Undo the removal, as now | fails | holds | holds | holds |
| Hand out nothing more until A has claimed or undone | holds | holds | fails in a cut | holds |
| A cannot give up once it has asked | holds | fails in a cut | holds | holds |
| A keeps the message for its next `take` | holds | holds | holds | fails |

The second design is the tempting one, since it passes with no cut. But one consumer whose shard has no quorum would then stop the queue for all others.
It would also put a commit and a round trip between any two timed removals of a queue. A hold with a deadline has that cost too, and keeps the fault for every longer outage. So none of them went into the server.

## Why no design has all four

Take two runs in which the server removes message 1, sends its reply, and then hears nothing from A. In the first the reply arrived. In the second it did not, and A, whose timeout must hold, gave up.
The server and B see the same in both. For B to go on in the first, it must get message 2, so it gets that in the second too. There message 1 has gone to nobody.
If it never returns, the failed call has had an effect. If it returns, it comes after message 2.

So [the guarantees](../docs/guarantees.md#what-is-assumed) state it as an assumption. A `take` with no timeout is the third design, and a program that needs strict order can choose it.

## Second reader

The verdict stands. The model's sixteen checks were run again and gave the table above. Three more designs were considered, but not modelled:

- A third party, such as A's shard or etcd, records whether A has the message. The server may be cut off from that too, and then has the same two runs.
- The server offers the message until a deadline, and A may use it only once the server has confirmed its claim. That confirmation can be lost as the reply was.
- The server sets the doubtful message aside. The failed call then has had an effect, and an operator's requeue breaks the order after all.

One claim is too wide. A call with no timeout keeps the order only if nothing else makes it give up. A cancellation, an interrupt in Python, a kill or an upgrade gives its message back in the same way, as `release` does.

The script only freezes the server, so the second design should pass it. That would hide the fault from the script at the price of every consumer's progress.

## Two designs, built

| Design | The script | Why it was taken out |
|---|---|---|
| The second, with a deadline (353ea657). Each commit serves one process of a queue. After a start, or a commit that took 2 s, all removals wait for 1 s so that undoings can arrive | Passed twice | A taker whose node is cut off is still overtaken (`QueueOrder.HoldsThoughATakerIsCutOff` gets 2, then 1). And 640 takes by 64 consumers needed 641 syncs in place of 20, and 3,848 ms of simulated time in place of 125 |
| The third (83b7fb59). A cancelled removal waits for its server's answer | Not run, since it waits for a timeout that would never come | It breaks **time** for `take` and `dequeue`. In both cases of `test_it_ends_and_the_message_that_it_had_got_goes_back_uncounted`, a `take(0.1)` had not returned after 120 s |

The hold needs a commit for each consumer because the server cannot know in advance which commit will stall, and an outcome cannot change once it is committed. Holding only behind timed removals would spare other queues, but a worker's usual call is `take(timeout)`.
It was built for a pinned server. A replicated one, which runs batches ahead of their commits, would also have to wait for its shard.

## The model

Run `spin -DCUTS=1 -DDESIGN=2 -DPROPERTY=3 -a FILE && gcc -DSAFETY pan.c -o pan && ./pan -E`, with each design and property from 1 to 4.

```promela
#define UNDO 1  /* A gives up, and its node returns the message. This is what Perdure does. */
#define HOLD 2  /* The same, but the server hands out nothing more until it has heard from A. */
#define WAIT 3  /* A cannot give up once it has asked. */
#define KEEP 4  /* A gives up, and keeps the message for its next take. */

bool has[3] = true, asked, removed, heard, cut, a_done, a_got;
byte b_last, b_count;

active proctype a() {
  asked = true;
  if
  :: atomic { removed && !cut -> a_got = true }
  :: DESIGN != WAIT
  fi;
  a_done = true;
  atomic { removed && !cut -> heard = true; has[1] = !a_got && DESIGN != KEEP }
}

active proctype server() { atomic { asked && has[1] -> has[1] = false; removed = true } }

active proctype network() { if :: CUTS -> cut = true :: skip fi }

active proctype b() {
  do
  :: atomic {
       (has[1] || has[2]) && !(DESIGN == HOLD && removed && !heard) ->
       byte next = (has[1] -> 1 : 2);
       if :: PROPERTY == 1 -> assert(next > b_last) :: else fi;            /* order */
       has[next] = false; b_last = next; b_count++
     }
  :: timeout ->
     if
     :: PROPERTY == 2 -> assert(a_done || !removed)                        /* the timeout */
     :: PROPERTY == 3 -> assert(!has[2])                                   /* progress of others */
     :: PROPERTY == 4 -> assert(cut || b_count + a_got == 2)               /* no effect */
     :: else
     fi;
     break
  od
}
```
