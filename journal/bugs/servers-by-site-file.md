# Commands took site.toml for the list of servers

**How it showed.** After a server was moved to a later machine, commands without `--server` reached another. An audit
of a process left out a ledger that site.toml does not list.

**Found by.** The review of release 0.1.0.

**Cause.** Both went by site.toml, and by its order.

**Fix.** The default must be both the first in the file and the lowest in number of all that the name service knows.
Otherwise the command asks for `--server`. An audit reads every ledger that is listed or bound.

**Test.** `tests/e2e/test_default_server.py`. Both tests failed before.

**Cost.** An audit, and a default whose number is not 0, read the table of names once more. They fail after 10 s if it
is incomplete.

**Set aside.** Simply taking the lowest number would have changed the default of some existing sites in silence.

**Second reader.** Read the choice of servers. An audit waited for a stopped ledger rather than leave it out. By
reading, it leaves out a retired one that site.toml no longer lists.
