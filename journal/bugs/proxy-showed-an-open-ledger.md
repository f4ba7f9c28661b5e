# The proxy showed a ledger to a program with no grant

**How it showed.** A ledger's PostgreSQL asked for no password. A direct connection was refused, but `psql` read the balances through a proxy.

**Found by.** An outside tester of the rights.

**Cause.** The node checks the address of a direct connection. The proxy checked only changes, at their commit.

**Fix.** The kernel gives the proxy the process's grants. A login with no password is refused if its role, or one that it can become, may use the schema of a server that was not granted whole (`server_data.h`).

**Test.** `test_a_client_with_no_password_reads_a_ledger_only_by_a_grant_and_never_changes_it`, and the script `proxy-shows-an-open-ledger`.

**Cost.** One more query at a login with no password.

**Failed attempts.** Comparing addresses was dropped on paper. A proxy's URL may name several hosts or a Unix socket, and may change at each connection.

**What has no fix.** Under `trust`, PostgreSQL lets in whoever reaches it. A node cannot know every address that leads there, such as a tunnel's, and a superuser of another database there can run any program on that machine. Only a password closes those.
