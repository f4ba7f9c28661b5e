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

## A server that waits to be admitted

Release 0.2.0 still had thousands when machines or names came late to a restart (`workloads/late.toml`), and the lab passed those runs.
The causes were one: a node took a server for dead unless one of a few special cases said otherwise.

1. A server signalled only while **no replica answered**. One that a replica kept waiting, for shards or for etcd, said nothing.
2. It stayed **dark for 3 s**, and the grace that covered this counted from the call's start. But a timeout is false if the server was up for the
   *last* 2 s. So no grace can work: the news itself must take less than the allowance.
3. The node looked at a signal only at the moment of a timeout, and **forgot** it once it had ended.
4. A replica that has restarted has only its saved table, with **no addresses**, and a node believed that over its own table and its peers'.
5. The replicas could be lost **between an admission and its push**, so that no node ever got the address.
6. A server that **opens its folder** runs no loop, and after a power cut that takes seconds on a busy disk.

The first three came from the lab's runs and the code, the next two from reading and from the simulator, and the last from reading alone.

| Option | Verdict |
|---|---|
| Replicas list the servers that wait, as "starting" | It mends only the first. The node may follow other replicas, or none. |
| Today's beacon, lit at once and until the admission | 600,000 links in every restart of a full site. |
| A node asks two nodes, chosen by the server's name, before a call times out | A dead rack makes every node dial every other. |
| **Every start tells a few nodes, which flood the signal** | Chosen. It rests on nothing but the server's being alive. A dead server costs nothing. |

Each node passes a signal on to those 1 to 7 times a power of 8 places after it. By arithmetic, a full site's restart gives a node 36 links to
other nodes and about 30 from servers, beside its 1,470 to servers. It reads each of 2,000 signals 18 times a second, for 4 s or so. That was not measured.
Signals with the whole entry would be 18 MB a node, so the entry goes on only through nodes that lacked it.

A signal is ignored once the node has reached that start, so a server that dies just after it has started times calls out on time. It is also ignored while an earlier
start still answers, or a stray copy would keep a `dequeue(timeout)` on its original from ever ending.

`LateStart.OnlyCallsToADeadServerTimeOutUnderRandomFaults` judges each timeout by the lab's definition. Its first 8,000 seeds found two more holes, and 12,000 then passed:

- Seeds 2356 and 3494: a node restarted, and its one replica had saved an *earlier* incarnation. Nodes now ask their peers about any entry that has no address.
- Seed 4135: a machine came back while its neighbours' links to it were backing off, and heard no signal for 2 s. The grace now covers a node's first 4 s.

About one seed in 300 has a true timeout over 5 s late. In those that were read, a replica woke or returned, perhaps with news of a start that had died since, which starts the count over. That was left.

| False timeouts at `ten`, one run each, disks in memory, a load of 20 to 120 on 32 cores | 0.2.0 | After |
|---|--:|--:|
| `late-machines` | 10,109 | 0 |
| `late-names` | 1,393 | 0 |
| `late-racks` | 7,100 | 0 |
| `names-twice` | 1,279 | 0 |
| `late-servers` | 2,697 | 0 |
| `late-etcd` | 0 | 0 |

The first two had none on a real disk either, with another seed and a load of over 160. Nor did `names-away` and `flapping-link` at `tiny`. No run shows what
the signals during a slow opening gain by themselves.

**What the lab fails.** A stalled host gives false timeouts too, and no record shows that. In the run of `names-twice` on 0.2.0 the lab itself took no sample for 30 s, before any fault, and P3 and P13 broke. We take that for a pause of the whole machine. So a run fails by default
only on those that must be the runtime's: the server was launched over 7 s before, and no call has got through to it. A scenario can forbid all.

**A second reading** asked whether a stale or copied server can get calls by saying that it was admitted. It found no way. A server says so only after a replica has accepted it, and a node takes only a later incarnation
of the volume that it already knows, with its own binding. A node that has missed a still later start can be led to a replaced one, as it can by a replica that lags, and the same fences stop its calls.
`LateStart.NodesTakeAServersWordOnlyForALaterIncarnationOfTheBoundVolume` tries an earlier incarnation, a clone and another volume.

## Slow disks

With every disk 150 ms slower, and good for about 100 requests a second, replicated servers gave 10,553 false timeouts. Every call waits while a server flushes its copy,
a storage server synced up to 32 files in turn, and callers were told nothing.

| At `tiny`, one run each on a busy host | False timeouts | Broken | Settled after the fault, s |
|---|--:|---|--:|
| Before | 10,553 | P9, 82 times | 28.0 |
| A flush syncs its files together, once one has taken 2 ms | 7,681 | [P13](bugs/slow-commits-lengthened-leases.md), 26 times | 1.2 |
| And it holds callers' timeouts, as a wait for the shard does | 0 | none | 1.2 |

A flush still took up to about 4 s there. The hold ends after 15 s, so a disk that hangs still times calls out.

## What the checker excused

It counted no timeout on any replicated server while nodes of two racks were away, since its record does not say where the copies are. That is right for a server whose shard has no quorum,
which does not run, but it covered all the others too. It also took a server for down until its old machine returned, long after its failover.
A timeout now counts as false if its server gave other calls prompt answers in each second of the allowance.

## Timeouts that wait for a failover

A call to a silent replicated server was given 3 s more, however long the server had been gone. That now also ends 4.5 s after the first unanswered ping or failed link, so an allowance of 5.5 s
is exact, or 7.5 s for a call that may wait. A shorter one is still late early in an outage. Otherwise it would fire at each failover.

## Servers that are only slow

[A restart of 300 nodes](runs/separate-hosts-0.3.0.md#site-light) on overloaded hosts had 7,929 more. Four of its 30 hosts were silent for seconds again and again, though nothing on them had died.
The trace was not kept. The code gave three ways:

1. Silence for 3 s past the allowance was taken for a server's death.
2. An answered ping ended the wait at once, though the server had not got to the call.
3. A server had ended with its owner, and its successor took over 4.5 s.

| Option | Verdict |
|---|---|
| A longer fixed wait for all calls | `dequeue(timeout)` and calls to a stopped server would be as late. |
| No timeout on a replicated server | A site without a quorum, or with a hung disk, would time nothing out. |
| Wait long for any silent server (`1097fb14`) | One that never failed over timed calls out 30 s late, which broke P12 in `LateStart`. |
| Wait long for a silent or ended server while others answer or return late (`f6bb31d2`) | A second run, on other hosts, had 239 false timeouts. But any return from an outage looked late, so after a power cut no call to a server that stayed down timed out. That broke P12 in `storm`, 539 and 5 times in two runs. |
| **Wait long only on a sign of slowness, and never against a sign of death** | Chosen. |

Such a call gets 15 allowances more, and at most 30 s, so a short poll stays short. That holds for a server that is in touch. A silent one is waited for as long only while
another replicated server has, in the last 10 s, answered this node over a second late. A refused dial ends the wait, and so does the name service's word that the server is not running.

So the third way is open again, on purpose. No server runs between an owner's end and its successor's first signal, and a node cannot tell that gap from an outage.
How many of the 7,929 it caused is not known, since the run has not been repeated with this rule.

The cost is that on a slow site a machine that dies in silence times calls out only once the name service has noticed. A lone server that is silent for 3 s past an allowance still times the call out.
A pinned server's silence still times calls out, since nothing else shows that its machine is dead.

## One account, and the shard's word

The rules above [failed both ways](bugs/timeouts-had-too-many-excuses.md). No fixed grace outlasts a failover on slow disks, and an excuse that starts the count again has no end.

| Option | Verdict |
|---|---|
| The parting owner and its heir signal "starting" until the server does | Nobody knows the servers' names before a restarted shard has an owner. And overload delays signals, which then gives false timeouts and adds to the overload. |
| A caller asks the shard before it times out | Every node would dial every volume shard in a restart. |
| **Presume that a replicated server returns, and let its shard say when it will not** | Chosen. A signal that is lost or late only makes a timeout late. A restart or failover of under 5 s sends none. |

That replaced the 3 s, the 4.5 s, the 15 allowances and the lateness of other servers. A take's account now runs through a restart, and its steps share one bound of 30 s.

| At `tiny`, one run each on a busy host | Before | After |
|---|--:|--:|
| False timeouts in a restart with every disk at 300 ms and 5 MiB/s | 227 | 0 |

Both runs broke P9 and P10, since recovery took 40 s on those disks.
