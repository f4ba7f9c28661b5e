# etcd kept to the addresses in its data

**How it showed.** With `localhost` for `127.0.0.1` in site.toml, etcd never had a quorum again. A copy of a site with other ports dialled the original's members,
if it was made under 0.1.0 or started while the original was stopped.

**Found by.** Second readers of [the fix for copies](copy-of-a-site.md).

**Cause.** A member dials the peers that its data names. Certificates were good only for the host in site.toml, and nothing compared the two lists.

**Fix.** A member reads its peers' addresses from its data before it starts (`site/etcd/peers.h`). Its certificate covers their hosts too. If site.toml has none of them,
by name or by address, it moves its data to `data.old` and starts empty. The site then fills the new cluster, as after a wipe.

**Test.** `test_a_copy_with_other_ports_founds_an_etcd_of_its_own` and `test_etcd_keeps_its_data_when_a_host_is_spelled_otherwise`. Both failed before.

**Cost.** Each start of a member reads its database twice. The addresses are found as JSON text in etcd's files, so a release of etcd that stored them otherwise would
turn the check off.

**Failed attempts.** With only the certificates mended, an emptied member could not join a cluster whose hosts were spelled otherwise. It now starts with the others' own list.
A member that was stopped just after it made its log names no peers, so its certificate lacked its old host and nobody could dial it. The test met that once under load.
The certificate now covers its first address too. That was checked with a script, on a log cut back to its header.
Rejected: to empty each member whose own address has changed. Two that moved together would then wait for ever for the third, which has no quorum.

**Second reader.** Respelled the host and back, with an emptied member each time and a rotation of the key between. No data was set aside, and the site became healthy.
It also did after new ports, started at once or machine by machine, and after a new host and back, where a drain was kept.

**A second fix.** A copy that kept one member's address still joined the original, as did one whose old hosts could not be resolved. Now a member also starts empty if its own address
[has changed](moved-etcd-member.md), or if site.toml has no majority of its peers. An old host that does not resolve counts as another. An empty member leaves a cluster alone
if one of its members runs under a part's name at another address. The test is `test_a_copy_that_keeps_one_members_address_leaves_the_originals_cluster`.
The copy's other parts still talk to any member of the original that their site.toml names.
