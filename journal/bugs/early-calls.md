# Bugs in the call protocol

| Symptom | Cause | Test |
|---|---|---|
| A program starts a waiting dequeue and a read on one handle, and closes it. The close never leaves, and the closed handle takes the next message off the queue. | Only the session cancelled waiters, when a close reached it. The gate kept the close behind the read, which the session kept behind the dequeue. | `test_a_close_cancels_a_waiting_call_even_with_a_read_between_them`; the search `calls.close.without_cancel_before_gate` |
| After a rebind, a rolled-back etcd and a power cut, a server with the right disk is refused, and stops (one seed in 2,800). | A replica whose cache had missed the rebind took etcd's word before it had heard from the other replicas. | `AReplicaThatMissedARebindAsksTheOthers` |
| An hour of random faults broke P13 96 times: six leases, on three ledgers, outlived the checker's limit. The host's disk hung for seconds at a time, and every server was then killed, 1.9 to 3.5 s after those three had begun their last committed batch. | The docs promised that a crash takes back 250 ms of running time, and the checker allowed 1 s. No server can keep that on a disk that takes no writes. Both now say what holds: see [the checker](../checker.md#a-crash-during-a-hang). | `LateRenewals` |
