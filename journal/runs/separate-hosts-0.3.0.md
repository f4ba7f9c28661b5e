# Replicated servers on separate hosts

## The questions

Runs on one host of 32 cores leave three open.

1. **Is anything lost when a rack's machine is really destroyed under load?** On one host the lab fakes both the loss and the later power cut,
   and its disks are images in one page cache. The smallest answer is `ten`: five hosts of four cores, one for each rack, and a judge.
2. **Has `thirty` slack on real disks and links?** Under 0.2.0 its checkpoints starved there, though `box` showed nothing, since a packet
   between hosts costs far more. It needs 60 cores: 15 hosts of four, with 0.2.0 in turn on the same ones.
3. **What does a restart cost with all 300 nodes and 2,000 servers?** That many only fit the simulator here. `site-light` runs them on ten hosts or more.
