# `down` left a replicated server running

**How it showed.** A back-up was put in a running server's folder. `down --only` gave 0 and stopped nothing, and the rebind refused for good.

**Found by.** An outside tester of the operator's commands.

**Cause.** A folder with a database was taken for a pinned server's.

**Fix.** `down --only` stops each named server that the nodes list, whatever its folder holds, unless it is being converted from that folder.

**Test.** `test_a_server_is_stopped_though_its_folder_holds_a_back_up`, which failed without the fix.

**Cost.** Stopping a pinned server by name asks the nodes, which takes 1 s if one is cut off.

**Failed attempts.** None. `up --except` of a stopped site still starts such a server, which `down --only` then stops.
