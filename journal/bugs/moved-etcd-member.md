# A member of etcd that moved kept its old address

**How it showed.** Two machines came back with their disks at new addresses. `status` said healthy, but etcd had no quorum without the third.

**Found by.** An outside tester of the store.

**Cause.** The others dial the address in their data. A member started afresh only if site.toml had none of those addresses.

**Fix.** A member whose own address has changed sets its data aside, and joins as a new one. If most have moved, they found a new cluster, and the rest [join it](grown-etcd-splits.md).
A member that is alone keeps its data, and its keeper records the new address. Parts that use etcd read site.toml again after a request fails.

**Test.** `test_members_that_move_with_their_data_are_found_at_their_new_addresses`. The lone member has no test.

**Cost.** A moved member has no vote until it has joined again. So one of three that moves while another is down leaves etcd without a quorum until that one is back.

**Failed attempts.** Updating the address through etcd was dropped unbuilt. It needs a quorum, and [a copy](etcd-at-other-addresses.md) would use it to take the original's place.

**A second fix.** A tester of servers moved two members, one to the other's old address. That one died at once with "member has already been bootstrapped", and then waited for good.
A founder's ID is a hash of its URL and the cluster's token, so the member that stayed remembered it. The token is now made of the founders' names and URLs, and a member counts as moved
until it has a log. A founder that comes late to a cluster of 0.3.0 tells from the IDs that it must use etcd's default token.
The tests are the cases `shifted` and `swapped` of the one above, `test_a_moved_member_that_dies_before_it_has_a_log_still_founds_a_cluster` and
`test_a_late_founder_joins_a_cluster_that_has_the_default_token`.

**A third fix.** The IDs still collided if two members moved away and back before the third had joined them, and etcd then never had a quorum.
A founder that sees its token in use by a running member now adds a suffix to it, and late founders tell that from the IDs.
`test_members_that_move_away_and_back_do_not_pass_for_their_former_selves` failed before. A random token was dropped unbuilt, since two founders can each think that they lead.
