# A viewer saw a dead member of etcd as up

**How it showed.** With a viewer's key, the dashboard showed a killed member as up, and `status` gave no warning. With any key, it showed every member as down once the nodes were.

**Found by.** A tester of the dashboard.

**Cause.** etcd refuses a viewer, so it was not asked. The dashboard inferred a member's state from the list of problems.

**Fix.** A viewer asks the member's keeper, which ends with it. The dashboard shows the members that answered.

**Test.** `test_a_viewer_is_warned_of_a_dead_member_of_etcd`. The dashboard's side has none.

**Cost.** A viewer still takes a member that runs with no quorum for a sound one. It does see that no coordinator is elected.

**Failed attempts.** None.
