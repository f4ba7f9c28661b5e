# The proxy took its own site for another

**How it showed.** After the first crash of a new site's proxy, a session with a long statement was ended after 60 s, and a COMMIT that was reported as failed landed later.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy read the site's ID at its start, before the founding had drawn it. It then left its old backends alone, as those of the site 0.

**Fix.** It reads the ID from its folder's manifest for each backend, and notes none if that is unknown.

**Test.** `test_the_proxy_of_a_new_site_ends_its_old_backend`.

**Cost.** One small read of a file for each login.

**Failed attempts.** None.
