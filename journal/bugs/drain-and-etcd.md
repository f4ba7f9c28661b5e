# `drain` could cost etcd its quorum

**How it showed.** `drain` gave 0, and etcd had no quorum once the machines were stopped. It took two members in one command, or a rack whose member had a machine of its own, or
a site whose site.toml had lost two of five members.

**Found by.** An outside tester of the store.

**Cause.** The check was skipped whenever too few members would be left. It knew only machines with a node, and took site.toml for the list of voters.

**Fix.** It asks a member with a quorum for the voters, counts every machine of a named rack, and is skipped only below three members. If one rack alone has too many of them, `--yes` goes ahead.
A keeper removes a member that site.toml lacks once it has been silent for `repair_after_s`.

**Test.** `test_one_drain_cannot_take_most_of_etcd`, `test_the_drain_of_a_rack_counts_its_machines_that_have_no_node` and
`test_members_that_leave_the_site_file_count_for_a_drain_until_they_are_removed`.

**Cost.** A machine with an old site.toml removes a new member that is down for that long, which joins again by itself. `status` does not show an unlisted member in the meantime.

**Failed attempts.** None.
