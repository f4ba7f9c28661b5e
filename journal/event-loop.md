# The event loop and its links

## Problem

Under the reference load a node's loop spent, for each call, 121 µs on sockets and framing, 55 on epoll and Asio, and
35 on TLS. Asio changed a descriptor's epoll entry for each wait, set a timerfd for each new first timer, and took an
allocation and a lock for each callback. A link allocated and freed two buffers in each turn.

Unless a section says otherwise, figures are µs for each call on five machines that share seven cores, at 3,325 calls a
second. The host was busy with other work, and whole runs drifted by 20%. So where we could, we switched between the
options within one run, every 0.7 s, and took medians. The rest of the call's path was being rewritten meanwhile, so
compare figures only within a table.

## What was built

Plain epoll, with timers and hooks that are members of their owners ([design](../docs/design/calls.md#the-network)). From one
profile each, with nothing else changed:

| In a node's loop | Asio | epoll |
|---|--:|--:|
| The loop's and the links' own code | 30 | 21 |
| Waiting, changing epoll's entries and the timerfd (about) | 21 | 18 |
| Copying | 31 | 19 |
| The allocator | 36 | 28 |
| `send` and `recv` | 106 | 101 |
| All of the thread | 635 | 574 |

The rest of that run was about a tenth cheaper too, so the true gain is smaller than the table's. **Wrong guess:** we
expected the loop's code to all but vanish. It is short, but cold at each wake-up. And most of
the cost is the kernel's: about 25 µs of a node's `send` is waking the receiver's virtual CPU, and 14 is the lab's bridge.
Only fewer messages help there.

## Rounds

The loop sleeps through events until its last turn is a round old. Commit `f805cee` has it.

| Round | Node's loop | Times it ran | Servers | Packets |
|---|--:|--:|--:|--:|
| none (chosen) | 504 | 3.6 | 295 | 6.4 |
| 0.5 ms | 469 | 3.2 | 292 | 5.7 |
| 1 ms | 433 | 2.2 | 283 | 5.5 |
| 2 ms | 409 | 1.5 | 287 | 5.7 |

In two pairs of whole runs, rounds of 1 ms took the median call from 5.1 and 7.2 ms to 8.8 and 11.4, and p99 from 24 and
33 ms to 28 and 43. A write passes through a node's loop five times, and waits at each. A program that makes one call
after another would pay that in full, and a follower cannot tell such a caller's records from others. An eighth of the
loop's CPU is not worth it. [An earlier try](napping.md) ended the same way.

## The scheduler's slice

| Slice | Node's loop | Its wait for a CPU | Servers | Their wait |
|---|--:|--:|--:|--:|
| 3 ms | 469 | 348 | 285 | 817 |
| 0.7 ms | 473 | 279 | 285 | 520 |
| 0.1 ms (chosen) | 485 | 298 | 287 | 525 |

A short slice costs up to 3% of CPU, since less gathers in a turn, and takes a third off the servers' wait. The two short
ones are alike here. We kept the shorter, because Linux's default on a machine of one core is 0.7 ms.

## TLS records

This kernel has no TLS of its own, so that could not be tried, or relied on. Commit `566e8be` leaves the records to
OpenSSL. `reach_bench`, three runs each in turn:

| | OpenSSL's records | Ours (kept) |
|---|--:|--:|
| A node's heap for 1,470 links, KiB | 24,200 | 3,670 |
| CPU for a call at the node | 148, 117, 129 | 129, 104, 119 |
| The same at the server | 128, 88, 92 | 108, 62, 89 |

The 20 MiB are 155 KiB for each process, of the 400 that Perdure aims to add. Our framing is about 70 lines, and is
tested against OpenSSL in both directions.

The cipher was timed record by record inside one lab run, with about 300,000 records in each cell:

| µs to seal or open | Under 2 KB | 16 KiB |
|---|--:|--:|
| OpenSSL 3.0, through EVP | 3.5 | 6.7 |
| Its provider's functions, called directly | 2.5 | 6.3 |
| Intel's IPsec library (chosen) | 1.6 | 2.2 |

A call has six short records, and checkpoints add the long ones. OpenSSL 3.0 looks parameters up by name for each
record, and does not use VAES. The price is a second library, and 12 MB more of binary that is mostly never read.

## Tried, with no gain

| Change | Result |
|---|---|
| The binary's code and constants on huge pages | node 646 to 635, servers 381 to 378 |
| Reno for this host's BBR | node 485 to 482, servers 287 to 296 |
| `TCP_QUICKACK` off before each read | packets 6.8 to 6.6; node 402 to 408 |

We had taken the cost of entering a cold function for misses in the TLB. Huge pages say that it is not, so we did not
try to order functions by use. None of these was committed.

Link-time optimisation builds, but for the dashboard's embedded files, and makes the code 3.5 MB smaller. Its link takes
five minutes of CPU, which every test program would repeat in part. Together with profile-guided optimisation it had
saved 5% before, and we did not measure it again. Debian has no static fmt or spdlog, so the C++ library stays shared.

io_uring and UDP were compared only in a skeleton with the same processes, messages and syncs, in three runs each:

| | Node | Servers | Packets |
|---|--:|--:|--:|
| epoll and TCP | 115, 117, 172 | 73, 71, 99 | 4.2 |
| io_uring in the node | 112, 125, 131 | 82, 87, 93 | 4.2 |
| UDP, with no acknowledgements or resending at all | 112, 118, 133 | 73, 76, 82 | 3.2 |

So the bare acknowledgement that follows a reply is cheap: it wakes nobody.

## Idle etcd members

Five members without TLS, all options side by side, in ms of CPU a second. Three samples agreed within 5%.

| Go's threads | Heartbeat of 50 ms | 100 ms |
|---|--:|--:|
| one for each core | 157 | 109 |
| two | 132 | 104 |
| one | 101 | 72 (chosen) |

The election timeout is still 500 ms. In the lab, etcd went from 53 µs a call to 28.

## Handshakes

They are no cheaper. A profile of `reach_bench` has about a quarter in the kernel, a fifth in X25519, and the rest
spread over OpenSSL's look-ups, locks and allocations. Only a handshake of our own would avoid those, and we did not
want to own one.
