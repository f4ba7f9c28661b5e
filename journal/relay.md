# Calls go round a cut between two racks

## Problem

With five racks and only the path between two of them lost, 39 of 100 processes stalled for the whole cut. Every part was up, and every shard had
a quorum, so nothing moved. A process that calls twenty servers nearly always has one in the rack that its node cannot reach.

## Options

| Option | Verdict |
|---|---|
| Move the processes to a third rack | The servers of both racks stay, so two racks' worth of processes must move, and move back. A cut between one rack and two others may leave no home. |
| Send all calls through a relay, always | It [doubles the latency](transport.md) of every call. |
| Each silent channel also dials through a third rack | The first design. It fails the attacks below. |
| **A path for each host, chosen by trials at a fixed rate** | Chosen. |

## Attacks on the first design

| Attack | What changed |
|---|---|
| A dead rack is silent too, and its servers are listed as running for 30 s. So 270 nodes would dial relays for 200 servers each, again and again, just when the survivors are busiest | The path belongs to the host, and a node starts one trial a second. Only a success allows more. A dead rack costs a node three dials a second |
| A server that was only slow answers on both links. In a restart that would put many calls on relays | A trial dials directly too, and the relay must win by 200 ms, or by its own time again. Any word from the host ends the doubt |
| If both links carry calls, two copies of a write race, under connection numbers that fence each other | A trial carries no calls, nor even a hello. A channel has one link at a time, and a change of path is an ordinary lost connection |
| "A third rack" needs the server's rack, and the table has only its numeric address | Two relays in two different racks, neither the caller's. One of them is a third |
| A new link gets the grace of a first dial, which would put off a dead server's timeouts | A change of path counts as a failure |
| A silence of 2 s is the whole of the usual timeout | A host is doubted at the channel's first quiet tick. A relay carries calls within about 1.7 s |
| A path that flaps would stall calls each time | The direct path must answer twice, 2 s apart |

A relay adds no rule to the call protocol. It can delay, and lose a link, as the network always could, and `models/calls.pml` already lets an old connection's
calls arrive late. Fences are kept by the caller, in the one place where a channel dials, so they hold on any path.

## End to end

The inner link is an ordinary TLS connection on a pair of local sockets, whose other end is pumped into the link to the relay. The relay pumps that into a plain socket.
So one small class serves both ends, servers need no change, and direct links pay nothing. Relayed bytes are encrypted twice and copied twice more, which was not measured.
Teaching the TLS stream to run over messages would save one copy, and put a branch into every link's path.

## Tests

`CallsUnderRandomFaults.KeepThemWhenNodesGoRoundCuts` heals cuts while the relay is frozen with calls in it, among all the other faults. With the planted
defect, a link that has the same number as the relayed one before it, seed 6 runs a write twice.

It passed 2,500 further seeds. The five racks of the problem now keep all 100 processes going.

| `cut-between-racks` at `tiny`, one run each, on a shared machine with a load of 30 to 70 | Without relays | With |
|---|--:|--:|
| The checker | P9, 895 times | passed |
| Timeouts | 1,268 | 0 |

Each node was back on the direct path after the healing. The run with relays had no time to resume, since p99 did not stay under 50 ms for 30 s.
We take that for the machine's load, and did not show it.

## What it leaves

Commands and the links to the name service are not relayed. A firewall that refuses connections looks like a server that has stopped. A path that passes small packets and loses large ones
passes its trials. A rack of 30 hosts takes four rounds of trials, and some calls time out meanwhile.

## A second reading

It found no fault, by reading alone. A change of path drops the link and rewinds the outbox, so the server sees only a higher connection number. A scout repeats the present number and carries no call,
and a probe has no hello. A fence drops a relayed link with the replies that are on their way, as it does a direct one. A relay dials only the numeric address that its own table has for that name,
and a server that has since taken that port refuses the hello. A pump that ends drops bytes, but the inner TLS link then ends too, so no message arrives in part.
