# Gaps in rights that stay open

They were found by reading. The options below were reasoned through, and none was built.

| Gap | Option | Why not |
|---|---|---|
| A program can use up another's transfer key | Keep keys by source account, for all callers or only those with narrow grants | A job that is tried again from another account would pay twice. `payments` promises once for each key, whoever sends it. Today's loser gets `EEXIST`, and no money moves |
| A remote database with no password is used without verified TLS | Demand `sslmode` | The docs of 0.3.0 ask for TLS only with a password, so such sites would not start. [That happened once](tls-demanded-without-a-password.md) |
| A program reaches such a database by a second address | Refuse to serve from it | The docs of 0.3.0 allow it. Nor can a node know every address that is forwarded to it |
| A crash collector can get a program's registers | Make the stub undumpable | A node without `CAP_SYS_PTRACE` could not read its memory. [Other nodes do so](core-dump-of-a-stub.md) |
| A program reads a journal that 0.3.0 saved | Know it by its name and mode | It holds only the program's own bytes, so users' files would be hidden too. Saving it again marks it |
| A program that tampers with its stub fills a shared file's holes | One memfd for each process | A large file would be in memory once for each process that maps it. The node does notice a filled hole when it loads that piece, but a reader may have seen the zeros by then |
