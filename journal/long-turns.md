# Long turns of a node's loop

## The problem

A node's peers take 650 ms of silence for a crash. Its heartbeats leave from the loop that also serves
system calls and copies checkpoints. The known hole was a stub that never answers, which held the
loop for 5 s. The guess that only hostile programs mattered was wrong: ordinary large ones did worse.

Four nodes on one busy 32-core machine, with eight sleeping neighbours. The table counts changes of a
shard's owner, of 32 shards. One run each.

| The program | Before | After |
|---|---|---|
| reads 2,000 MiB from `/dev/zero` in one call | 8 | 0 |
| writes 1 GiB to `/tmp` in one call | 19 | 0 |
| writes 512 MiB to its output in one call | 29 | 0 |
| fills 1 GiB and forks | 73, and took 19 s | 0, and took 3 s |
| fills 2 GiB twice, with a sleep after each | 79, and had not ended after 25 s | 0, and took 15 s |

## Options

| Option | Verdict |
|---|---|
| A shorter wait for every stub | An honest stub on a busy host would be lost, and each loss costs a restore. Not built. |
| Make every wait and copy asynchronous | It alone keeps the neighbours running meanwhile. But any handler that maps and then writes would have to be restartable. Not built. |
| Heartbeats from a thread of their own | A node whose loop had hung would look alive, and keep its shards. Not built. |
| Look at the silent stub in `/proc` | Chosen. One that sleeps or computes is lost within about 100 ms. Only one that waits for a CPU or a disk gets the 5 s. |
| Heartbeats from inside long work | Chosen. They leave only while pieces are finished, so a hung node still falls silent. |

The cost is that a node's other processes still pause for as long as the copy takes.
