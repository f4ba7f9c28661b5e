# Other programs' sockets used up a node's descriptors, and a neighbour was told that a host file is missing

**How it showed.** A node could open 1,024 files, and six programs asked for 250 sockets each. A neighbour's `[ -e /etc/passwd ]` was then false. Release 0.1.0 has it too.

**Found by.** A tester of the emulated kernel.

**Cause.** A node allowed 4,096 sockets whatever its limit, and gave its own `EMFILE` to a program as the answer about a host file.

**Fix.** Sockets get a quarter of the node's limit. A query of the host's files that meets the node's shortage is made again, four times a second.

**Test.** `test_sockets_get_a_quarter_of_a_nodes_descriptors`. The repeated query has no test in the suite: a script that cut a running node's limit to 3 for 0.7 s
saw the false answer before, and not after.

**Cost.** A node whose limit is below 16,384 allows fewer sockets than before, and the rest get `ENOBUFS`.

**Failed attempts.** None.

**Second reader.** With the limit cut in that way, a name that was relative to a host folder still gave `ENOENT`: the search for the open folder took the shortage for its absence.
It now passes that error up. The same script showed it before, and not after.
