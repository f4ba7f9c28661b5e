# Replicated servers on separate hosts

## The questions

Runs on one host of 32 cores leave three open.

1. **Is anything lost when a rack's machine is really destroyed under load?** On one host the lab fakes both the loss and the later power cut,
   and its disks are images in one page cache. The smallest answer is `ten`: five hosts of four cores, one for each rack, and a judge.
2. **Has `thirty` slack on real disks and links?** Under 0.2.0 its checkpoints starved there, though `box` showed nothing, since a packet
   between hosts costs far more. It needs 60 cores: 15 hosts of four, with 0.2.0 in turn on the same ones.
3. **What does a restart cost with all 300 nodes and 2,000 servers?** That many only fit the simulator here. `site-light` runs them on ten hosts or more.

The hosts are virtual, with AMD EPYC cores whose speed differs by up to a factor of two. Their traffic goes through tunnels, whose CPU they pay for,
and a round trip takes about 2 ms.

## A rack is destroyed

`rack-gone` at `ten`, seed 9301, commit `c9889bf2`, one run. The rack went silent under load, and 45 s later its host was destroyed with its disk.
An empty one took its place. Then all five lost their power, with their unsynced writes.

**Nothing was lost: the checker passed all 1,266,873 calls,** with no timeout. The rack's 267 processes and its servers were back in 2.13 s.

It had no slack, and never settled. Before the fault p50 was 35 ms and p99 193 ms, with 14.4 of the 20 cores busy and 28 packets for each call.
The 1,333 processes took 32 s to start. During the loss the survivors' p99 was 1,402 ms, and one machine had half the slow windows.
The 295 planned moves paused for 376 ms at the median.
