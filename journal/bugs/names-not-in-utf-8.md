# A name in Latin-1 hung commands

**How it showed.** `kill`, `logs` and `wait` retried for ever, and `ps` blamed the site.

**Found by.** The review of release 0.1.0.

**Cause.** A node cannot parse a `string` field that is not UTF-8, and dropped the connection.

**Fix.** Names and patterns travel as bytes. A `run` or `upgrade` that a node could not parse is refused before it is sent.

**Test.** `test_a_name_that_is_not_utf_8_is_refused`, which failed before.

**Cost.** None. The encoding is the same.

**Second reader.** Gave a Latin-1 name to over a dozen commands, and none hung. JSON shows such a byte as U+FFFD.
