# Long runs after 0.3.0

All ran once, with their disks in memory, on 32 cores that did much else.

## Servers of over 4 GiB

On 975503fc, `tests/large/servers.py` took a ledger and a queue of 4,200 MiB through conversion, seeding, failover, backup, restore and rebind.
All their data was right after each step. The ledger took 28 minutes, and the queue 59. The storage volume has not been run.

## An hour of random faults

`random` at `small`, seed 41786, on e3a3c1c7, **failed**. The host's load was 63 to 407, and the lab had priority over its other work.
It had 449 faults and 21 million calls. P3 broke 1,021 times, P10 7,447 times and P12 1,437 times, and 443 timeouts were false.
The first reports of P12 are of timeouts that did not come. The other ten promises held.

That build still let [slow disks silence nodes](../bugs/slow-disks-silenced-nodes.md). The hour has not been repeated since that fix, or on an idle host.

## The outside testers' cases

On 2989b5eb, all 223 that release 0.3.0 fails passed at the first try. So did 204 of the 206 older ones.
`dotnet-starts` needs .NET, and `timeout-behind-other-nodes` could not set itself up.
