# Workers could not drain a full queue

**Found by** a review of the queue's results.

**How it showed.** While a queue server's disk was full, every `ack` with a result of over 1 KiB waited, even if it would have freed space.

**Cause.** The rule looked only at the result's size.

**Fix.** Such an `ack` runs if its job has no key, since the result is then dropped, or if the result is at most 1 KiB larger than the message that it removes.

**Test.** `QueueKeys.OnAFullDiskAnAckWaitsOnlyIfItLeavesMoreThanItFrees`.

**Not built.** Letting every `ack` use the reserve. 64 results of the largest size would use it up, and then not even a dequeue could run. A queue whose results outgrow its messages needs more disk.
