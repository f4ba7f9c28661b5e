# A name in Latin-1 hung commands

**How it showed.** `kill`, `logs` and `wait` retried for ever, and `ps` blamed the site.

**Cause.** A node cannot parse a `string` field that is not UTF-8, and dropped the connection.

**Fix.** Names and patterns travel as bytes. A `run` or `upgrade` that a node could not parse is refused before it is sent.

**Test.** `test_a_name_that_is_not_utf_8_is_refused`, which failed before.

**Cost.** None. The encoding is the same.

**Second reader.** Nobody has tried to break it.
