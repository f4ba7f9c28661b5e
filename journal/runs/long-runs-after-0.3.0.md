# Long runs after 0.3.0

All ran once, with their disks in memory, on 32 cores that did much else.

## Servers of over 4 GiB

On 975503fc, `tests/large/servers.py` took a ledger and a queue of 4,200 MiB through conversion, seeding, failover, backup, restore and rebind.
All their data was right after each step. The ledger took 28 minutes, and the queue 59. The storage volume has not been run.

## An hour of random faults

`random` at `small`, seed 41786, on e3a3c1c7, **failed**. The host's load was 63 to 407, and the lab had priority over its other work.
It had 449 faults and 21 million calls. P3 broke 1,021 times, P10 7,447 times and P12 1,437 times, and 443 timeouts were false.
The first reports of P12 are of timeouts that did not come. The other ten promises held.

The causes are inferred from the record, and none was reproduced. Times are the lab's, in seconds. The hour has not been repeated on later code, or on an idle host.

| Promise | Time | Reports | Seen | Inferred |
|---|---|--:|---|---|
| P12 | 2109 to 2121 | 1,416 | One `restart_servers` took 12.4 s, and a node killed three storage servers as silent | The lab: their deaths waited for a stalled disk, and it counted them as down, not silent |
| P10 | 682 to 751 | 748 | After `corrupt_logs`, a shard stayed in a change of members for 69 s. It ended 2 s after a cut-off node returned | **Probably the product.** Start at `Replica::is_awaited` and `Proof::step` |
| P10 | 2149 to 2227 | 6,043 | `corrupt_blobs`, then stalled disks. One node failed 12,257 restores | Slow mending, which 93a8e9dc and c430e83a have probably fixed since |
| P10 | Three spells | 649 | A wiped rack, `slow_cpu` and a cut | Overload |
| P3 | 2549 and 2698 | 1,021 | After disks were replaced, nodes ran up to 374 processes | Overload |

## The outside testers' cases

On 2989b5eb, all 223 that release 0.3.0 fails passed at the first try. So did 204 of the 206 older ones.
`dotnet-starts` needs .NET, and `timeout-behind-other-nodes` could not set itself up.
