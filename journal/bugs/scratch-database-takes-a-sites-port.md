# A scratch database could take a stopped site's port

**How it showed.** In one run of all the tests, a site that had been down for three seconds could not listen on 24637 again.

**Cause.** Sites take their ports in turn from 12,000 to 32,767, so they keep clear of each other. But `perdure-lab-database` drew one at random
from 20,000 to 31,999, and the database tests were running at the time. That one of them held this port is inferred.

**Fix.** It draws from 3,400 to 5,399. There is no test of its own.
