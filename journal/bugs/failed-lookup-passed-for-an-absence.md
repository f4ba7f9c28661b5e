# A failed lookup passed for an absence

**How it showed.** `up` replaced a `site.toml` that was a link to a share which was away. One `EIO` from a lookup of `data/member/wal` made a member of etcd delete its data.

**Found by.** A tester of release 0.4.0, who listed a dozen more places from reading. A search for `access`, `exists`, listings and reads that end in `value_or` found the rest.

**Cause.** Any failure counted as "no such file". In the same way, a failed read passed a rolled-back disk, a hot copy or a copied site, and the evidence was then overwritten. It also showed a site's data to programs, cost a replaced file its mode, hid a host's change from a lock's holder, and served a file of events as empty.

**Fix.** `base/presence.h` has one lookup, one read and one listing, for which only `ENOENT` and `ENOTDIR` are an absence. Those places use them and return the error. Where no error can be returned, the failure takes the safe side.

**Test.** `tests/site/read_errors_test.cc`, `tests/e2e/test_read_errors.py`, and the scripts `unreachable-site-file-is-replaced` and `failed-lookup-erases-etcds-data`.

**Cost.** A lasting bad sector in `manifest`, `origin`, `token`, `last-batch` or a server's mark now stops that part's start, with a message that names the file.

**Failed attempts.** Failing etcd's start whenever its database cannot be read would have ended its healing, which relies on etcd dying of its data. So the start goes on if the member's address has not changed.
