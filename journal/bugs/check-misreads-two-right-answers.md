# The check took two right answers for broken promises

**How it showed.** [Seed 26751](../runs/check.md#seed-26751) broke `refusals` and `progress`, once each.

**Found by.** The check, run by someone who wrote none of the product.

**Cause.** Both are the check's own faults.

- The client `banker` recorded every SQLite error but a lock's as `EIO`. That included "database or disk is full", which it got while every node's disk was full. The docs promise `ENOSPC` there.
- In `upgrade_fails_late`, the check expects the failed relay's message to be set aside. But a relay that takes its message last has made no change since, unless its second thread happens to pay in time.
  In the trace, that thread's last transfer began 30 ms before the take returned, and the relay exited 15 ms after. So the message rightly returned.

**Fix.** `banker` records that error as `ENOSPC`, which the judge allows only near a full disk, as for every other call. Such a relay now fails only once its second thread has begun and ended a payment since the take, so its message must be set aside. The judges are unchanged.
A first attempt let the main thread pay. The judge rightly reported that under `upgrades`, as a change past the last point (seed 550104).

**Test.** A run of `upgrade_fails_late+replicated` alone. Neither race was reproduced on purpose. A second reader found both changes as strict.

**Cost.** None in the product.
