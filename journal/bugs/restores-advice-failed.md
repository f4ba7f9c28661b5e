# The steps that `restore` printed failed in their order

**How it showed.** For a site with a proxy, `restore` said to rebind it and then run `up`. The rebind waited 40 s for etcd and failed, and `up` refused the proxy.

**Found by.** A tester of release 0.4.0.

**Cause.** A rebind needs the control store, and the advice left out the `up --except` that starts it.

**Fix.** `restore` prints each command, in the order that works.

**Test.** `test_pinned_servers_are_named_and_wait_for_a_rebind`, and the script `restores-own-advice-fails`.

**Cost.** None.

**Failed attempts.** None.
