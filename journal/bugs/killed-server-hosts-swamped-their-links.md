# Server hosts that were killed once swamped their machines' links

- **How it showed:** in `storm` at full size, ten hosts kept falling silent for a minute after the restart. Calls to their servers took up to 56 s, their processes lost leases, and the starts of their late servers did not get through, so 6,303 calls timed out.
- **Found by:** a developer, in the logs of seed 90103.
- **Cause:** the scenario kills a twentieth of the servers, and with each its whole server host, on 61 of 150 hosts. After any such death, each of a node's seven to thirteen servers got a process of its own. So each needed its own connection from each of 300 nodes, and their calls no longer shared packets. The ten hosts with most silences were all among those 61, which had 621 of the 719 silences. That this load is what silenced them is inferred from those counts.
- **Fix:** a first `SIGKILL` blames no server, so they restart together. A crash, a hang or a second kill within ten minutes still sets them apart.
- **Test:** `test_servers_get_a_process_each_only_after_their_own`.
- **Cost:** a server that gets its host killed for lack of memory takes the others with it twice, and not once.
