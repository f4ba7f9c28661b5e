# A restore or an accepted loss brought back a revoked token

**How it showed.** A token that was revoked after a backup worked again in the restored site. So did one whose revocation was among the writes that `shard accept-loss` gave up. The manual told operators to look for such tokens, and they were served meanwhile.

**Found by.** It was known, and a review of release 0.4.0's stated limits counted it as a hole.

**Cause.** The revocation is lost with the rest, and nothing showed that the list of tokens was in doubt.

**Fix.** A token records the era of its shard. An accepted loss raised the era already, and a restore now does too. A gateway answers a token of an earlier era with 503, until `perdure token confirm`. A restore adds only 1, so the checks that are relaxed after an accepted loss can still tell the two apart.

| Option | Why not |
|---|---|
| Drop all tokens | A backup is promised to keep them, and every client would need a new secret in the midst of a disaster |
| Keep revocations elsewhere too, as in the backups' folders | A copy of a backup misses them. Two sites that differ only in a later revocation have the same backup, so no restore can tell which tokens are good |
| Have the two commands mark the tokens | `accept-loss` can write only once the shard runs again, so gateways would serve the old list first, and for good if the command were interrupted |

**Test.** `test_after_a_restore_no_token_works_until_it_is_confirmed`, `test_nor_after_an_accepted_loss` and `Bearers.AfterALossEachTokenWaitsUntilItIsConfirmed`.

**Cost.** One more command after a restore, before which clients get 503 and retry. A site that accepted a loss of that shard under an earlier release must confirm its tokens once after the upgrade.
