# A pinned server never found nodes that had all moved

**How it showed.** A pinned server ran on while all members of its shard came back at new addresses. Every shard was `ok`, but its calls waited until it
was restarted.

**Found by.** An outside tester of the core.

**Cause.** It knew the nodes only from the `site.toml` of its start, and from members that it could reach.

**Fix.** After 3 s with no owner, `ShardLink` looks whether `site.toml` has changed, and takes the nodes and their addresses from it.

**Test.** `Search.NodesThatAreAllAtNewAddressesAreFound`. The reading of the file was tried with the tester's script, on one node and on four.

**Cost.** A few `stat` calls a second while the shard has no owner in reach. The server's signals that it is starting still go to the addresses of its start.
