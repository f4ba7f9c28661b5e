# A backup could lack a new server's name, or replace a better backup

**Seen.** Both were found by reading, and then shown by tests.

**A new server.** The bindings came from the first names replica that answered, and only the replica that admitted a server need know of it yet.
The backup then had the volume under no name, or failed to list a pinned server as not covered. Now it merges all replicas, and checks every volume in the logs against the result.
A replicated volume's log has its name, so a missing binding is made from that.

**Lost work.** After `shard accept-loss`, or after an old copy of the site was put back, the next backup replaced the one that still had the lost work.
Now a shard whose era has changed, or whose log is shorter than in the last backup, makes the command ask for another folder. A log that went back and has since outgrown the backup passes.

**Refuted.** Seeding was suspected of dropping SQLite's POSIX locks by closing a second descriptor of an open database. The source reads the database through SQLite's own
descriptor, and the sink opens it only under a lock that shuts out every reader. Two tests in `tests/copies/seeding_test.cc` keep that so.
