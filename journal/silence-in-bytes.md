# Measuring silence in bytes

## The problem

Every protocol gave a peer up after some seconds with no whole message: the log after 2.5 s, commands after 4 s, seeding after 10 s and calls after 15 s. Messages are up to 8 MiB.
So below some rate a message was cut off, sent again whole, and cut off again, [for ever](bugs/slow-links-resent-large-messages-for-ever.md). The simulated network had no bandwidth, so no test saw it.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Smaller messages | It lowers the rate at which a transfer sticks, and many transfers on one link raise it again. A call or a record can be 1 MiB by itself |
| Count TCP's acknowledgements | A frozen program's kernel sends them until its buffer is full, which on a slow link takes longer than any of the limits |
| A link says when bytes last came, and each protocol asks | Each must then poll, and every wrapper of a link must pass the question on. The log must not count a bare stamp, and a call must not count its neighbours' replies as service |
| **A link reports progress, to both of its ends** | Chosen |

## The rule

A receiver whose read ends inside a message tells its own user, at most every 100 ms. Once that has gone on for 100 ms it also sends a receipt, which tells the sender's user. Both need the far program to run, apart from what its socket still holds.
A message that arrives in one go causes neither, so a quick link behaves as before and sends no more packets.

A trunk reports two kinds. A stream's **own** progress shows that its server takes or sends its message, and restarts the timeouts of the calls that queue there. Progress **ahead** of it shows only that the process lives.
That keeps the link open, and earns a call the 30 s that an answered ping does. With one kind, a server that was stuck would never time out while a neighbour in its process moved large files.

A gateway's 10 s leave out only the time between two signs of one message. A last time of progress would not do: downloads over a quick link would put off the 503 of a write that a full disk holds up.

The receipt is a frame of proofs with no bytes, which earlier releases accept, so a peer of one is still refused by name. Trunks got a new type of message, and are now `trunk/2`.

## Results

One run each, on four machines in network namespaces on one busy host, with `tc tbf`. Release 0.4.0 finished none of them.

| Transfer | Rate | Bytes over rate | Took | The link carried |
|---|---|---|---|---|
| An append of 1 MiB, to three replicas | 4 Mbit/s | 7 s | 9 s | 4 MB |
| 8 enqueues of 1 MB together | 1.5 Mbit/s | 43 s | not timed | 8.4 MB |
| 48 enqueues of 900 KB, to 12 servers | 9 Mbit/s | 38 s | 45 s | 48 MB |
| `run` with a bundle of 8 MiB | 5 Mbit/s | 14 s | 14 s | 9 MB |
| Seeding a copy of 6 MiB | 2 Mbit/s | 26 s | 29 s | 7 MB |
| Seeding 24 copies of 5 MiB | 20 Mbit/s | 50 s | 55 s | 124 MiB |
| Catching up on 8 MB of log | 2 Mbit/s | 32 s | 36 s | 8 MB |

## What it leaves

- TCP itself can stand still for seconds on a full link that drops packets. Nothing tells that from a frozen peer, so the log may still hang up now and then. Its packets are now cut at 256 KiB, so that loses little.
- Surveys such as `status` and the coordinator's keep their fixed waits. Their messages are short.
