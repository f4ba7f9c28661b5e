# Appends that were numbered by one `fstat` repeated a number

**How it showed.** A lock's holder numbered two records by one size. Between them its server was stopped, and the host appended a record under the lock. Two records had one number.

**Found by.** A reading of the known limits.

**Cause.** The holder's first append made the server forget that it had told the size.

**Fix.** The size counts for as long as the lock. See [the decision](../errors-in-doubt.md#appends-that-are-numbered-by-one-fstat).

**Tests.** `appends-numbered-by-one-fstat-repeat-a-number`, which failed before, and `Holder.EvenIfItHasAppendedSince`. `hosts-line-in-a-crash-leaves-a-daemon-alone` shows that a crash ends no daemon.
