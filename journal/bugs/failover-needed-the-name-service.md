# A server that failed over served nothing while the name service was away

**How it showed.** With every names replica down, a replicated server restarted. Calls to it waited until a replica was back. In one run of random faults, 141 took over 30 s.

**Found by.** Testers of storms and of the promises.

**Cause.** Nodes learned a server's address only once a replica had admitted it, although a replicated server's shard has already decided who may serve.

**Fix.** Its signals carry its address once the shard has logged the start. A node takes that for a later incarnation of a volume whose server it has seen admitted since its own start,
and other nodes borrow it from that one's table.

**Test.** `LateStart.AFailoverNeedsNoNameServiceButARestartOfTheSiteDoes`.

**Cost.** Such a failover takes a second or two more than with a replica. Commands, pinned servers and a restart of the whole site still wait for one.

**Failed attempts.** None. Taking every logged start was rejected: if all nodes come back from old disks, only a replica knows a later position.
