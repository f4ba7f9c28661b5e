# One process for a node's servers, and one link to it

## Problem

A restart at full size cost each machine seven process starts of 18 to 36 core-ms, and 1,470 handshakes at each end. [No library](links.md) makes a handshake much cheaper.
In a steady state each server also woke, ran and sent alone, with cold caches.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A relay in front of separate processes | [Measured earlier](transport.md): 120 µs more for each call |
| Resume TLS sessions from one key exchange for each pair of machines | It keeps every socket, all 10,290 packets of the dials, and the processes |
| Servers inside the node | It would save two local packets and two wake-ups for each write. But a server's crash would end 133 processes, a hung one could not be killed, and a busy ledger would share the node's loop |
| One child, with a loop for each server | One link would then need a hand-over between threads for each message |
| **One child with one loop, and many links inside one** | Chosen |

| Question | Chosen | Rejected |
|---|---|---|
| Where links are shared | Below `io::Link`. The call protocol, its fences, credit and timeouts are unchanged, and so are the models | A server's name in each message of `calls/2`. The links to the owner and to names would each have needed the same |
| A server's address | Its own port, as before. The table of names adds the host's. Metrics, relays and key rotation needed no change | One port for all |
| Flow control | None. Every protocol already bounds what it sends, and receivers never hold a message back. Senders take turns of 64 KiB | A window for each stream, as in HTTP/2 |
| A slow batch | It keeps its thread, and another takes the loop: the node's own [strands](strands.md) | Every batch on a worker, at two wake-ups each |
| A crash | Each server restarts in a process of its own, since nothing says which one caused it | Restarting them together, so that one bad call could keep all down |

## Numbers

Five machines with 665 processes and 34 servers, on eight cores beside other work, with disks in memory. One run each, back to back. So trust the counts, and not the times.

| | fd159184 | With the host and trunks |
|---|--:|--:|
| Server processes | 34 | 5 |
| Packets for each call | 11.0 | 9.6 |
| Sleeps for each call | 8.9 | 8.2 |
| Servers' CPU for each call, µs; nodes' | 193; 935 | 162; 885 |
| Back after a restart, s | 2.40 | 2.58 |

Packets fall because a busier link has more to carry its acknowledgements. At this size programs decide a restart, and it gained nothing. At `box`, one restart had its last probe answered
22 ms after its last process was ready, against 13, 14 and 141 ms before. That a full site needs 300 handshakes in place of 1,470 is arithmetic, and was not run.

## Costs

- A signal to a server's PID reaches its neighbours, and its metrics of CPU and memory are theirs too. They share one log.
- Servers that were parted by a crash stay apart until they next start.
- Quick batches of all a node's servers share one core. Large ones still run on each server's own thread.
- A message of over 64 KiB is copied twice more.

## What failed

A new host was first started whenever site.toml's text had changed. A new site writes its ID there, so the first server to restart left the others. Now only what a host uses is compared.
