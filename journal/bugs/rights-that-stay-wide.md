# Four gaps in rights that stay open

They were found by reading. The options below were reasoned through, and none was built.

| Gap | Option | Why not |
|---|---|---|
| A program can use up another's transfer key | Keep keys by source account, for all callers or only those with narrow grants | A job that is tried again from another account would pay twice. `payments` promises once for each key, whoever sends it. Today's loser gets `EEXIST`, and no money moves |
| A remote database with no password is used without verified TLS | Demand `sslmode` | The docs of 0.3.0 ask for TLS only with a password, so such sites would not start. [That happened once](tls-demanded-without-a-password.md) |
| A program reaches such a database by a second address | Refuse to serve from it | The docs of 0.3.0 allow it. Nor can a node know every address that is forwarded to it |
| A crash collector can get a program's registers | Make the stub undumpable | A node without `CAP_SYS_PTRACE` could not read its memory. For other nodes this is left to try; showing the fault means changing the machine's `core_pattern` |
