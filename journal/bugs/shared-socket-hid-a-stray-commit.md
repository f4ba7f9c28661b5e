# A copy of a socket hid a killed child's commit

**How it showed.** A worker was killed amid its commit under a file lock, while its parent or a helper still had the proxy's socket. The lock passed on at once, and the commit landed afterwards.

**Found by.** A tester of the clients and connectors.

**Cause.** A request counted as left behind only once the last descriptor of its socket had closed.

**Fix.** `Conversation::is_left` asks whether the process that sent the latest bytes can still read the answer. It cannot once it has ended, closed its descriptors, or shut the socket's input. The other holders can go on with the connection once that request has been answered.

**Test.** The cases `inherited`, `shared` and `shutdown` in `test_proxy.py`, and `killed-childs-commit-on-an-inherited-socket-outlasts-its-lock`.

**Cost.** When such a request is rolled back, the connection is reset for its other holders too. A request that gives over 1 MiB that nobody reads cannot commit any more, so that the lock does not wait for a reader.

**Failed attempts.** None.
