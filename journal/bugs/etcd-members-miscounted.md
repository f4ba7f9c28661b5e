# Members of etcd were miscounted

**How it showed.** With two of three members down, three were called down. With a viewer's key, a frozen member was sound.

**Found by.** A trial of the dashboard in a browser.

**Cause.** A member counted as up if it served a read, which needs a quorum. A viewer asked only the member's keeper, which is another process.

**Fix.** Every examiner asks the keepers, which now say whether etcd is frozen. Without a quorum, a member that runs is not called down. A viewer counts the members that run.

**Tests.** `test_only_the_members_of_etcd_that_are_out_are_called_down_with_either_key`. It failed before.
