# Whose pid, and when a job ends

## Identity

Four workers on one mount each wrote `draft.$HOSTNAME.$$`, which was one file.

A host name can simply be long and random. A pid has 22 bits, and many scripts use it alone.

| First pid | Pairs that collide among 40,000 planners |
|---|---|
| Random | about 190, by the birthday bound |
| Handed out by the site | 0, but each start would wait for a counter |
| Random, with 28 bits | about 3, and Linux has never shown a program such a pid |
| A slot from the name's number, and a random place in it | 0. Chosen |

Consecutive slots were the first idea. But copies of one script fork in step, so each one's children would soon take the pids of its
neighbour's. Slots are therefore a golden section apart. In a full fleet children still overlap, and only the host name tells them apart.

## Endings

`tee >(sort > file)` lost its output, because the image ended with the shell.

Letting the others run is what Linux does, but there nobody waits for the orphans. Here a pool's workers, blocked on a pipe
that they hold both ends of, would keep a crashed job `running` for ever, with its leases. A time limit would cut off honest work.
The kernel can see when no timer is set and no call is awaited, and then nothing can ever happen. Only those are ended.

## System time

The first version charged 10 µs of system time for each call. A test of the clocks then failed: the stub answers `getrusage` in a
loop by adding all new CPU time to user time, and the next charge took some of that back. Now a span in which the stub may have
answered is all user time.
