# `shard accept-loss` emptied a healthy shard

**How it showed.** The operator's own site.toml was from before some machines were replaced. A shard on the new ones looked lost, and
`--yes` started it afresh.

**Found by.** An outside tester of the store.

**Cause.** The command took "no node that I reach holds it" for "no running node holds it".

**Fix.** Between its two surveys, the command has three nodes seek every node that it did not hear. It refuses if any node is in touch with
one of those. That covers an old file, an old address, and a cut on the operator's side. `shard vouch` does the same. `drain` and `node
retire` refuse if a member is not in the file.

**Test.** `test_no_loss_is_accepted_by_a_site_file_that_lacks_running_nodes`, `Repair.ASurveyShowsTheNodesThatRunButWereNotAsked`.

**Cost.** Those three nodes go on dialling the missing ones until they restart.

**Failed attempts.** None was built. Looking only for unlisted members of the shards that are seen would miss a site where no listed node
shares a shard with the new ones.
