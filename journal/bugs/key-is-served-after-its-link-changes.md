# A mount showed the key after its link had changed

**How it showed.** The key was a link into a store of secrets, which was updated by pointing a link at a new folder. A program then read the key through its mount.

**Found by.** An outside tester of the rights.

**Cause.** The storage server resolved each hidden path once.

**Fix.** It looks at each before every walk, and hides the new target too.

**Test.** `test_no_mount_shows_the_key_after_a_link_on_its_way_has_changed`. It fails on release 0.3.0.

**Cost.** On a server of a host's folder, a `stat` of each hidden path for each call that names a path. It was not timed.

**Failed attempts.** None.
