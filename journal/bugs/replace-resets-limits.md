# `run --replace` reset the limits of the journals that it took over

**How it showed.** After a replacement, `retain` showed no limits and the default `--disk`.

**Found by.** The review of release 0.1.0.

**Cause.** The new process got the journals, but only its own command's limits.

**Fix.** It keeps each limit that the command does not set.

**Test.** `test_a_replacement_keeps_the_limits`.

**Cost.** To drop a limit, the command must now give `all`.

**Second reader.** Limits from `run` and from `retain` passed through an upgrade and a replacement, and `all` dropped
one.
