# Slow machines in the lab

## Problem

A slow host and a slow disk broke promises on real machines, and no scenario had either. The faults had to come from
outside Perdure, and to work with either version of cgroups and without netem. Only the chosen options were built.

| Fault | Option | Verdict |
|---|---|---|
| Disk | `blkio` or `io.max` | Version 1 does not charge writeback to the writer, and neither charges it the journal. Neither can stall a disk or add latency. |
| | `dm-delay` | The test machines' kernel has no device mapper. |
| | Freeze the file system under the image | A lab that is killed would leave it frozen. |
| | **A FUSE file under the loop device** | Chosen. Every block passes it. Only disks that a run slows pay for it. |
| CPU | A cgroup's quota | Two code paths, of which a host can test one. A quota means something else at each scale. |
| | A busy thread on the same core | It slows every other machine there too. |
| | **Stop and continue the processes** | Chosen. It needs no rights, and leaves nothing behind. The kernel's own work is not slowed. |
| Link | A relay between two tap devices | It alone can add a fixed delay, but copies every packet. |
| | **`tbf` and nftables** | Chosen. Delay comes from the queue. |

The FUSE server leaves the lab's mount namespace. Were it the last to do so in a lab that is killed, it would unmount the
file system that it serves, and wait for itself.

## What they excuse

P3 bounds a checkpoint's age only in fault-free running, so a slowdown lifts that bound. The checker otherwise judges a
run as if the slowdown had not been recorded. Treating a stalled disk like a full one would have been simpler, but it would have
moved P9's deadline and stopped the clock of every lease.
