# A fleet took a revision with a retired server

**How it showed.** `fleet undo` went back to a revision that mounted a retired server, and the fleet was reported as converged. Every use of that mount would have failed.

**Cause.** An undo checked no server. The check of `apply` would not have helped, since the name service goes on knowing a retired name.

**Fix.** Both refuse a revision that names a server which is missing or retired.

**Test.** `test_a_revision_that_needs_a_retired_server_is_refused`.
