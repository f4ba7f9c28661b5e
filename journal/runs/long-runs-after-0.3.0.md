# Long runs after 0.3.0

All ran once, with their disks in memory, on 32 cores that did much else.

## Servers of over 4 GiB

On 975503fc, `tests/large/servers.py` took a ledger and a queue of 4,200 MiB through conversion, seeding, failover, backup, restore and rebind.
All their data was right after each step. The ledger took 28 minutes, and the queue 59. The storage volume [ran later](release-0.3.1.md#the-lab).

## An hour of random faults

`random` at `small`, seed 41786, on e3a3c1c7, **failed**. The host's load was 63 to 407, and the lab had priority over its other work.
It had 449 faults and 21 million calls. P3 broke 1,021 times, P10 7,447 times and P12 1,437 times, and 443 timeouts were false.
The first reports of P12 are of timeouts that did not come. The other ten promises held.

The causes come from the record's logs and traces. Times are the lab's, in seconds.

| Promise | Time | Reports | Seen | Cause |
|---|---|--:|---|---|
| P12 | 2109 to 2121 | 1,416 | One `restart_servers` took 12.4 s, and a node killed three storage servers as silent | [The lab](../bugs/lab-took-a-dying-server-for-down.md), which is corrected. The other 21 reports were not traced |
| P10 | 682 to 751 | 748 | After `corrupt_logs`, a shard confirmed nothing for 69 s in a change of members | [The product](../bugs/shard-waited-for-a-paced-member.md). Such stalls were reproduced in the simulator, and are fixed |
| P10 | 2149 to 2227 | 6,043 | After `corrupt_blobs`, five shards confirmed nothing for 34 to 68 s, and a shard of servers changed hands three times. One node failed over 12,000 restores | The same bug, for the five shards. We first blamed slow mending, which 93a8e9dc and c430e83a address, but the late calls were of processes on other nodes |
| P10 | Three spells | 649 | A wiped rack, `slow_cpu` and a cut | Probably overload. In the longest, from 2351 to 2402, `slow_cpu` was on, and commits were slow on over 25 shards but did not stop |
| P3 | 2549 and 2698 | 1,021 | After disks were replaced, nodes ran up to 374 processes, where 100 is their share | Probably overload. Nearly all old checkpoints were on nodes with over 125 |

## The outside testers' cases

On 2989b5eb, all 223 that release 0.3.0 fails passed at the first try. So did 204 of the 206 older ones.
`dotnet-starts` needs .NET, and `timeout-behind-other-nodes` could not set itself up.
