# Priorities on full hosts

## The question for separate hosts

At full size the median call took 144 ms on hosts that were 14% idle, and the lab's pings of the judge took over 20 ms 28,000 times. The ordinary threads that carry a host's packets seem to wait for a core.
Do they wait behind programs, behind the node's workers, or behind its loop at nice -15? One machine has no such tunnel. Fifteen hosts at `thirty` load a node as the full site does.

The first runs showed that they wait for nothing much: a round trip took 2 ms under load, and yet a call took 33. So a second question is whether the loops wait behind the other machine's programs, which are in another scheduler group.
