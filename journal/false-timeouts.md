# False timeouts

## Problem

Every run of the baseline had false timeouts, 12 to 6,295 of them, and most in `rack-loss`. A false one is
on a call whose server was up and reachable for the whole allowance of 2 s.

## Causes

They were found by reading the code against the baseline's figures. The first two each have a test that fails
without the fix, in `tests/process/timeouts_test.cc`.

1. **A commit that the count did not know of.** A write's count waited for its own causes. But a read behind
   that write on its handle had no causes, and nor did a write that waited for an earlier read's result to be
   committed. Both timed out when the log stalled.
2. **A queue.** A returning server is sent 40 s of calls at once. A call that waited for credit, or behind
   others at the server, was charged for it from the moment that the connection was ready.
3. **A slow queue.** The storage server took seconds over that backlog. [Its batches](storage-batches.md) now
   hold many changes of names.
4. **A slow handshake.** A restart of 300 nodes and 2,000 servers on 30 hosts still had 31. The count started over
   once a connection was ready, but ran while it was being made. A first dial now holds it for up to 3 s. That run
   was not repeated, so this may not be its cause: a server that takes 2 s to start and register would do the same.

## Options for the second

| Option | Verdict |
|---|---|
| Only make servers faster | Done too, but some backlog always lasts longer than some timeout. |
| No timeout while the server answers pings | It would meet the target by never firing. A server whose disk hangs still answers pings. |
| **Start the count over whenever the server gets through other calls of this node** | Chosen. It takes them in turn, so every call still reaches the front, and a stuck server times it out. |

The price is that a program cannot use a timeout to notice an overloaded server, only a stuck or absent one. And
a single batch that takes longer than the allowance, on a disk that stalls, still gives a timeout that the lab
counts as false.

## Result

Five nodes, each loaded as one of the site is, lost a rack for 35 s: twice with disks in memory, and once on a real
disk. The machine was shared, with a load of 60 to 100 on 32 cores. Each run had about 12,000 timeouts on the dead
rack's servers, and no false one. The calls that had waited were answered 0.55 s after the return in the second run,
and 1.7 s after it on the disk. None of the three stayed within 50 ms for 30 s; on that machine we could not tell why.

## A live server that cannot be found

Three runs had 1,157, 560 and 20 more. In the first two, servers restarted while the name service was frozen or off. In
the third a rack's link came and went. The scenarios `names-away`, `names-frozen` and `flapping-link` repeat them.

**With the name service away,** a node cannot tell a server that has restarted from one that is down.

| Option | Verdict |
|---|---|
| No timeout while the name service is away | A dead server would time nothing out for as long, which breaks P12. |
| A server takes its old port again | Another may have it, and a server with a database may move to another host. |
| A server gives nodes its address, and they call it | That skips the check that its disk is no old copy. |
| **A server tells nodes only that it runs** | Chosen. Calls wait as for any delay of the runtime's own. |

It takes a link from each such server to each node, 600,000 on a full site. So a server starts only after 3 s
unheard, and calls get 4 s of grace to cover that, but only while the node too has not heard from a replica. A first
version stopped as soon as a replica answered. The simulator found a seed where the node met the replicas later than
the server did, so it now goes on for 5 s. What the signals cost in a full site whose replicas start late is not measured.

**After a cut of the network,** TCP tried an old link again only after up to 3.2 s, a failed dial waited up to 2 s, and a
server that was listed as not running was not dialled at all.

| Option | Verdict |
|---|---|
| `TCP_RTO_MAX_MS` | It needs Linux 6.15. |
| Drop a quiet link sooner | A large message on a slow link would be sent again for ever. |
| **Say hello on a second link, and keep the first** | Chosen, with prompt redials after silence. |

| False timeouts at `tiny`, seed 1 | Before | After |
|---|--:|--:|
| `names-away` | 3,903 | 0 |
| `names-frozen` | 3,820 | 0 |
| `flapping-link` | 25 | 0 |

A random mix then stretched `names-away` to 33 s, and broke P10: the restarted servers ran, and no call reached them
within 30 s. A server cannot be admitted without the name service, by design, so the checker now counts those 30 s from
the first replica's return, for such servers alone. Admitting servers through the nodes would remove that exception.

**With two of three replicas frozen,** a server that dialled just those waited 3 s, while nodes heard the third and gave no grace.

| Option | Verdict |
|---|---|
| Give the grace whenever any replica is silent | The loss of a rack would make true timeouts 4 s late. |
| Wait less for every first answer | Busy replicas would never finish a handshake. |
| **One of the two links tries each other replica for half a second** | Chosen. With three it costs at most one more dial, which was not measured on a full site. |

**A node that had lost its table** found no server that was admitted before the name service went away. Other nodes already
serve their tables to replicas, so it now takes those. A node whose table is merely old still goes by its own.

`names-away` also had about 600 `ENOLCK`, since leases ran while their server waited to be admitted. Running time now starts
at the admission, and the run had none.
