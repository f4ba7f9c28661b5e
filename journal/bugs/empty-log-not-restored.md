# A shard with an empty log was not restored

**Seen.** A site of release 0.1.0 had its processes removed, and was backed up. The backup passed its check, but in the restored site three of eight shards were on no node.

**Cause.** A restore wrote a replica along with each slice of its log, and a log that is trimmed to its end has none. A process of a later release leaves a summary behind, so no test had such a log.

**Fix.** Such a replica is written without entries.
