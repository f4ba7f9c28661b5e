# Gaps in rights that stay open

They were found by reading. Each attempt below closed its gap, and broke something that works in 0.3.0. None was kept.

| Gap | What was built | How it failed |
|---|---|---|
| A program can use up another's transfer key | A key that another source account has used is kept apart for this one | `another-program-uses-up-a-key` passed. But one invoice that was sent from two accounts was paid twice, where 0.3.0 pays once |
| A program reads a ledger through the proxy, if PostgreSQL asks for no password | The proxy refuses such a login to a database that holds a server | `proxy-shows-an-open-ledger` passed. But a program could no longer make its own table there, as it can under 0.3.0 |
| A program reads a journal that 0.3.0 saved | A file of mode 600 in a folder of mode 700 is hidden | `program-reads-an-old-saved-journal` passed. But a user's own private file vanished from its bundle |
| A program that tampers with its stub fills a shared file's holes with zeros | Outside Perdure: a reader's mapping also reports minor faults, and gets only pieces that the node has put in | See below |

## Why no other fix was found

**Keys.** The docs of 0.3.0 say that a key is used once on its ledger, whoever sends it, and that other accounts give `EEXIST`. The ledger sees the same two calls from a squatter and a victim as from a job that is tried again from another account.
So no fix keeps that promise. A grant for a pattern of keys would, but it is a new feature, and off by default. Today no money moves, and the loser is told.

**The proxy.** A check of each statement cannot hold. Under `trust` a client may log in as a superuser and read the tables' files, and rows or errors leave before the proxy's checks at the commit.
Nor does the proxy know a program's grants, so it would also refuse readers that have the ledger's. A password closes the gap.

**Saved journals.** Release 0.3.0 wrote only the program's own bytes, so such a file equals any other private one. The same holds for a backup in an archive, which may be compressed or encrypted. Saving a journal again marks it.

**Shared files.** In a small C program, an unguarded mapping touched a hole of a memfd. A reader that was guarded as today then read 0, and one with `UFFDIO_REGISTER_MODE_MINOR` read the right byte.
But that reader's `write` from a page that it had not touched failed, though the page was in memory. And each piece costs each process a fault: a scan of 256 MiB took 36 to 88 ms, against 17 to 22 ms, on a busy machine.
So checkpoints, the tracking of writes and the node's own reads would all have to change. That was too large for a release of fixes, and [has since been built](zeros-in-a-shared-file.md).
The seccomp filter cannot do it, since the stub must be able to map a descriptor that it is handed. One memfd for each process would hold a large file once for each.

## Not tried

| Gap | Option | Why not |
|---|---|---|
| A remote database with no password is used without verified TLS | Demand `sslmode` | The docs of 0.3.0 ask for TLS only with a password, so such sites would not start. [That happened once](tls-demanded-without-a-password.md) |
| A program reaches such a database by a second address | Refuse to serve from it | The docs of 0.3.0 allow it. Nor can a node know every address that is forwarded to it |

A program's crash [does not reach the machine's collector](core-dump-of-a-stub.md).
