# The proxy failed harmless SQL

**How it showed.** A LATIN1 client could not log in if any function held an arrow. A function named `set_config` could not be made. `REFRESH MATERIALIZED VIEW CONCURRENTLY`, and a function that built an `UPDATE`'s SET clause, were refused. A cursor over 60 MB got 40001 with no rival.

**Found by.** An outside tester of the proxy.

**Cause.** Code was read under the client's encoding and search path. An empty temporary schema counted, as did any string that began with SET. A second scan of a large table starts where the first stopped.

**Fix.** The catalog is read under the proxy's own settings, in a savepoint. Only temporary objects count, and only a string that `EXECUTE` runs. Sessions start with `synchronize_seqscans` off.

**Test.** `ProxyCrashes.AnotherEncoding`, `Proxy.WhatOnlyLooksLikeSomethingRefusedIsNot` and `ProxyRebuilds.ALargeTableIsScannedInTheSameOrder`.

**Cost.** Proxied scans of one large table no longer share their reads.

**Failed attempts.** None.
