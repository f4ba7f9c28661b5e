# A holder printed the error that its lost lock gave it

**How it showed.** A disk that was mounted late showed that a holder had lost its lock. Its next write got `EIO`, and it printed a traceback before it was ended.

**Found by.** The script of [another bug](missing-disk-hides-a-gap.md).

**Cause.** Output relied on the latest renewal unless the server had started again since. This loss came after the start.

**Fix.** A call that is refused for a lease puts that renewal in doubt, so output asks the server.

**Tests.** `lock-on-a-missing-disk-hides-a-gap`, which failed with only the other fix.
