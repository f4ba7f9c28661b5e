# The running parts of 0.3.1 were not recognised as old

**How it showed.** The docs said that this release does not run beside earlier ones, and that `status` shows their parts as `other-release`. But it served `site.part/3` and `store.log/5`, as 0.3.1 does.
So `up` accepted a running site of 0.3.1, and nodes of both releases would have joined one shard, although 0.3.1 cannot read the new records.

**Found by.** Comparing the page of formats with that of 0.3.1, before the release.

**Cause.** `names.recall` and the shards' records got new versions, and nobody raised `site.part` with them. The only test of the refusal used 0.2.0, which names no service.

**Fix.** The services are `site.part/4`, by which commands recognise an old part, and `store.log/6`, so that nodes on different machines refuse each other.

**Test.** `test_a_running_site_of_an_older_release_is_refused_by_name_and_can_be_stopped[0.3.1]`, which failed before.
