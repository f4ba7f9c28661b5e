# A backup replaced the only copy of what was lost

**Seen.** A site's folder was deleted, `up` founded an empty one, and the next `perdure backup` replaced the lost site's backup with that, and succeeded.
A server that had become pinned, or waited for a rebind, would drop out of its backup in the same way. A timer does this just when the backup is needed.

**Cause.** A new backup checked itself, but was never compared with the last.

**Fix.** It is refused if the last has another site's ID, or covers a server that it omits. A retired server is no omission. Processes that `shard accept-loss` gives up are not guarded.
