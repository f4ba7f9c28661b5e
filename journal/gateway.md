# Sending work in: keys on the queue server, and a stateless gateway

## Problem

A trial of release 0.3.1 as a new user found no way in. The library fails outside Perdure, and the command line needs the key that controls the whole site.
A retry of `enqueue` after a lost answer queued the order twice, and nothing fetched one job's result. A gateway that the user wrote under `--publish` worked until a drain changed its address.

## Where keys live

Only the third was built.

| Option | Why not |
|---|---|
| In the gateway | A retry through another gateway, or after a crash, would not find the key. |
| In a ledger or a file, beside the queue | The key and the message would commit apart, so a crash between them loses the job or doubles it. |
| In the queue server, in the enqueue's own transaction | Chosen. Programs and commands get keys too, and the gateway needs no state. |

A key belongs to a queue and a client. With one space for each queue, two order systems that both count from 1 would get each other's results, and one could fill the other's space.
The client is a name apart from the token, since a retry that crosses a change of tokens must still find its key.

A full space refuses new keys. Dropping the oldest instead would turn a late retry into a second job, without a word. An `ack` is never refused for space, since its worker has already paid.
So results can pass the limit, by at most 64 KiB for each job that was accepted.

A queue with no keys pays one test of a flag at each `ack` or dequeue. The counts in `tests/joined_sim/cost_test.cc` did not move.

The first version kept each changed key in memory until there were 16 MiB, and then dropped them all, as the store of messages does. That makes the next call run every deferred statement, about each 45,000 keys.
Each entry now goes once its own statement is flushed.

## Waiting

A call waited on its handle's object, and a wake-up stopped at the first waiter that had to wait on. Waits for results on a queue's object would have hidden its takers, and `wake_all` would have tried 10,000 waiters at each `ack`.
So a call can now name a topic to wait on, and each job is one.

`dequeue(timeout)` waits with a read, which uses nothing up, so one message used to answer every such waiter. Now it answers one. That caller may never come, so if the queue has not been empty for 250 ms, the next chores answer them all.
In `Awaiting.EachMessageTellsOneCaller`, two messages answer two of five waiters.

Woken waiters went before all other calls. When 150 jobs of 1 MB came back to 150 waiters, a client of another queue waited 14 to 22 s. Simply taking turns would let a newcomer take what a waiter was woken for.
So a batch that waiters have filled gets half as much room again, for calls that are no rivals. In `OtherCallersPassAFloodOfWokenWaiters`, such a call is answered before the third of 30 waiters.

## The gateway

- It is a part, and not a durable process. Its callers' connections would not survive a resume, and each request would cost a commit of the process's log besides the server's.
- It calls as a command does. All of its writes to one server share a handle, so none can be skipped. After 10 s with no answer it therefore gives up the whole session, which also bounds its memory in an outage.
- Tokens are one value in the control store, which each gateway reads twice a second. An unknown token waits for a fresh read. With no limit on the age of that copy, a gateway that was cut off would accept a revoked token for ever.
  The limit of 60 s means that a longer loss of etcd's quorum closes the gateways, though programs go on. The tokens have since [moved to a shard](bugs/emptied-etcd-loses-every-token.md).
- A gateway that is killed leaves its last few completion records on each server, and any file that it was reading stays open there, as with a killed command.

## Measurements

These are from `tools/benchmark/gateway.py 12`, with four nodes, a replicated queue and disks in memory, over plain HTTP. The machine's 32 cores had a load average of about 120 from other work, so the times
are poor bounds, and the tails say nothing. The two builds ran side by side, once. The first emptied the memory of keys whole, and the second does not.

| Load | Enqueues a second | p50, ms | Of that, outside the call | CPU for each, µs: gateway; queue server |
|---|--:|--:|--:|--:|
| One client | 1,420 and 1,406 | 0.48 and 0.46 | 0.06 | 98; 129 and 102; 134 |
| 10,000 a second offered | 9,990 and 9,928 | 39 and 27 | 28 and 17 | 41; 52 and 41; 53 |
| 200 clients | 10,783 and 11,602 | 13 | 7 | 39; 61 and 39; 59 |
| One client, while 10,000 wait | 1,672 and 1,526 | 0.43 and 0.49 | 0.07 | 105; 164 and 110; 177 |

So the change is within the noise here. The 10,000 waiting clients took 31 MiB of the gateway's memory. The goal of adding under 2 ms holds for one client. At 10,000 a second it was missed on this machine,
where the time outside the call includes the client's own wait for a core. That needs a run on quiet cores.

Of the queue server's two busy threads, one looks up each new key in the index, and the other rewrites a page of that index for nearly every key, as each copy does too. Keys that rise, such as order numbers, should share pages, but that was not measured.
An index in parts, with a Bloom filter for each, would make random keys as cheap. It was not built.

The first load generator was in Python. It reached 7,500 enqueues a second, and showed its own delay of 24 ms as the gateway's.
