# Cutting the restart's tail

## The questions for separate hosts

1. Which functions take the hosts' time, in the steady state and in a restart? One machine has no tunnel, no virtual disk and no stolen time, so its profile differs. Fifteen hosts at `thirty` are enough.
2. What does each change gain? Hosts differ more than builds, so builds run in turn on the same fifteen hosts.
3. Does the full site pass the checker, and what sets its tail, its false silences and its calls for spares? Those depend on the worst of 150 hosts and on the busiest servers of the whole fleet.
4. Why did shards stand still after a rack's loss, and why do nodes fall silent with no fault? The earlier runs kept no logs that tell, and fifteen hosts showed neither.
