# Dequeues timed out just after a long outage

**How it showed.** One run of `late-machines` in `workloads/late.toml`, at scale `ten` with seed 20270104 on a host with a load near 330, had the verdict `failed`. P12 was broken 19 times, P11 was untested, and the other promises held. The first violations were:

    plan-12 call 139 (dequeue on queue-5, handle 24) timed out though its server was up and reachable
    plan-72 call 143 (dequeue on queue-5, handle 29) timed out though its server was up and reachable
    plan-72 call 161 (dequeue on queue-5, handle 29) timed out though its server was up and reachable

All 19 were dequeues on queue-5, made on machine-2. The trace gives these times, in seconds from the return of the first seven machines:

| Time | Event |
|---|---|
| 1.3 | The node's processes are restored, and call queue-5. Its shard has no quorum |
| 3.3 | The first allowance is spent, so the grace that the node's dequeues share begins |
| 31.5 | The other machines have returned, and queue-5 runs |
| 31.9 to 32.5 | The processes get the answers to their probes |
| 33.29 | The shared grace ends. All 19 time out, although they were made between 1.7 and 29.4 |
| From 33.57 | The processes get the answers to their writes |

**Found by.** The lab's checker.

**Cause.** The shared grace begins again once the server serves the node, but `Channel::on_message` counted only a whole finished message as service. After a reconnection a backlog leaves in one message. A busy server answers its reads early, and may take seconds to finish the rest.
The trace does not show messages, so that link is inferred from the times, and the test below gives the same pattern. The rule is older than the failure detector.

**Fix.** Any answer counts as service.

**Test.** `ReplicatedTimeouts.AnyAnswerEndsTheGraceThatTheDequeuesOfAnOutageShare`.

**Cost.** None known. Each dequeue is still put off by at most 30 s. The outage in this scenario is 30 s too, so a server that takes over 2 s to reach the oldest dequeue still breaks P12 there.

**Failed attempts.** None.
