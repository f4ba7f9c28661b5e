# A site on one large machine

**Problem.** A node's loop is one thread, so a one-node site stops at one core's worth of calls. `up --nodes 4` copies every shard to all four nodes, on the same disk. Several nodes in one
`[[machine]]` keep one copy, but that took a hand-written site.toml.

| Option | Verdict |
|---|---|
| Several loops in one node | Not built. Every part of a node assumes one thread |
| Several nodes by default on a large host | Not built. Each adds memory and syncs, none starts without the others, and most sites never fill one loop |
| **`up --one-machine`**, with a node for every three cores and no etcd | Chosen |

`tools/benchmark/calls.py peak` has 256 callers. It ran on eight cores beside other work, on tmpfs, once for each row.

| Nodes | Transfers a second: one ledger | One ledger, two accounts | Four ledgers |
|--:|--:|--:|--:|
| 1 | 29,702 | 25,367 | 24,164 |
| 2 | 33,657 | 35,479 | 48,250 |
| 3 | 32,762 | 50,652 | 73,650 |

We had guessed four cores for each node, and three did better. One ledger with 1,000 accounts gains little, since [its flush](background-flush.md) is the limit. Writes to one storage server stayed at 2,400 a second.
