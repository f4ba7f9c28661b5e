# `server back-up` copied an old state

**Seen.** With every member seeding, and old copies on two other nodes, it printed "Copied" for a ledger that lacked its last transfers.

**Cause.** It shared the last resort of `server rebind`, which took the first copy that any node offered.

**Fix.** It now refuses a copy that lacks the end of the log. A rebind asks for a later copy until there is none, and says how many records the best one lacks.
