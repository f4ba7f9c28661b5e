# A rebind displaced a running server, and a retirement was reported too soon

**How it showed.** A machine came back with an old copy of a ledger that had been moved. `server rebind` there took the
name from the running ledger, whose transfers were then gone. With the name service frozen, `server retire` said that
the handles were stale while the ledger went on paying. Both also failed if etcd was still starting.

**Found by.** The review of release 0.1.0.

**Cause.** The commands checked only their own folder's lock. They gave the name service one second, took its silence
for an unknown name, and asked etcd once.

**Fix.** Both wait up to 40 s for etcd, and for a replica that has been in touch long enough for a live server to
register. A rebind is refused if the server is listed as running or answers at its last address. A retirement is
reported once a replica shows it and the server no longer answers. A site that is wholly on this host, and stopped,
needs no replica.

**Test.** `tests/e2e/test_rebind.py`. The tests of the running server, the frozen name service and the late etcd failed
without the fix.

**Cost.** Each command takes 1.5 s longer. After a machine dies, a rebind of its server is refused for up to 30 s. On
several hosts both need a names replica.

**Second reader.** On one host, a rebind of a frozen ledger was refused. After a retirement of a frozen ledger, which
then woke, a transfer was refused. Several hosts were not tried.
