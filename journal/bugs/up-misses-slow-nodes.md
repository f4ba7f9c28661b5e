# `up` never saw that a slow site was ready

**Seen.** With two sites on four emulated cores, an `up` failed with "storage-0 is starting". On real cores, with 150 ms added to each `connect`, it said "no node has storage-0" of a healthy site.

**Cause.** Each round dialled the nodes afresh, and hung up after 500 ms. So nodes that needed longer missed every round. Their silence was also taken to mean that no node had the server, whose own part was then started for nothing.

**Fix.** A round may last a quarter of the wait so far, up to 5 s. Until then, one that runs out of time shows no server to be missing.
