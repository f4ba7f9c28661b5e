# A pinned server forgets the nodes' new addresses

**Symptom.** A pinned server's machine got a `site.toml` with new addresses for all nodes before they did. They were switched off one by one, and returned there.
Every shard was ok, but calls to the server waited (60 s were seen) until it was restarted. Nothing was lost. With the file given to every machine first, one run passed.

**Found by.** A tester of the last fixes.

**Cause.** By reading: `ShardLink::follow_moves` corrects `members_` only once, when the file changes. The last nodes that still run put the old addresses back, in `on_standing`.
`search` keeps dialling those, so `dial` skips each node's new address, since it has a link.

**Fix.** After 3 s with no owner, each member is also dialled at the address that `site.toml` gives, on a link of its own. To overwrite the members' addresses at every search, as the tester suggested, would strand a server whose own file is the old one.

**Test.** `Search.AndSoTheyAreIfTheServerLearntThoseBeforeTheNodesMoved`, and the script `pinned-server-forgets-the-new-addresses`.
