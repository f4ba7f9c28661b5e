# A pinned server forgets the nodes' new addresses

**Symptom.** A pinned server's machine got a `site.toml` with new addresses for all nodes before they did. They were switched off one by one, and returned there.
Every shard was ok, but calls to the server waited (60 s were seen) until it was restarted. Nothing was lost. With the file given to every machine first, one run passed.

**Found by.** A tester of the last fixes.

**Cause.** By reading: `ShardLink::follow_moves` corrects `members_` only once, when the file changes. The last nodes that still run put the old addresses back, in `on_standing`.
`search` keeps dialling those, so `dial` skips each node's new address, since it has a link.

**Not fixed.** There was no time to try a fix before release 0.3.1. The tester suggests correcting `members_` from `homes_` at every search after 3 s with no owner, or trying both addresses.

**Test.** `tests/known_issues/long/pinned-server-forgets-the-new-addresses.py`, which is expected to fail.
