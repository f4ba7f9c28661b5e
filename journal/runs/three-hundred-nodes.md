# The full site, with cheaper nodes

## The questions for separate hosts

1. [At 30 nodes](cheaper-nodes.md#thirty) the hosts had no slack. The failure detector, the quieter names and the placement have never run at 300.
   What breaks at that size, and what sets the time until the fleet is back? Handshakes, names, the coordinator's work and the number of slow hosts grow with the site, so fewer hosts cannot tell.
