# A proxy without its database was healthy

**How it showed.** PostgreSQL was down, programs waited, and neither `status` nor `ps --stuck` said so.

**Found by.** A trial of the product as a new user.

**Cause.** `server-hung` looks at the server's batches, and a proxy waits on its sessions' threads. To a node, such a query is a call that may wait.

**Fix.** The proxy reports `database-down`, from its waiting sessions and from a ping. It lists the processes that wait, by ID, and commands and the dashboard mark those as stuck. The first version listed them by name, which a proxy is not told, and so marked none.

**Tests.** `test_a_proxy_without_its_database_is_a_problem_and_names_who_waits`. It failed before.
