# Rights

**The problem.** Every right was all or nothing. A planner that paid carriers could empty any account, or open one with any balance. Every mount was writable.
And whoever only watched a site needed the key that can also end its processes. The alternatives below were weighed by reading, and not built.

## Grants of single accounts and queues

| Where to check | Verdict |
|---|---|
| In the server, by rights that are sealed into the capability | A capability has 32 bits for rights, and names need a table. That changes the data of SQLite, PostgreSQL and Redis servers |
| In the server, by names that come with each call | The server would take the node's word for them, so it proves no more than a check in the node |
| **In the node, before the call is logged** | **Chosen.** A program never holds a capability, and the node has the site's key anyway |

A grant stays a string in the process's Spec. So resumes, restarts, failovers, backups and `upgrade --grant` keep it with no new code, and a replay refuses the same calls.
A call on a server's root is refused unless its code is listed. One on a queue needs no check, since the server keeps it to that queue.

One right for both ends of a transfer would let a payer take its payments back. So `payee` is a right of its own.

## Read-only mounts

`files::Mount` refuses each change as the other read-only file systems do, after looking for a link that leads to a writable place. It also refuses any changing call, which covers `fchmod` on an open file.

That alone was not enough: mounting a server's root has always let the program attach to it, and make raw calls. A read-only mount must not, so the kernel checks the program's own attach.

## A key that can only look

| Option | Verdict |
|---|---|
| A second secret in the key file | It must be copied to each machine, and rotated by itself |
| **A key that is derived from the site's** | **Chosen.** Every part can work it out, and a rotation revokes it. One viewer cannot be revoked alone |
| Each service asks its link who is calling | A new service that forgets to ask is open |
| **One table of what may be sent, which the connection applies** | **Chosen** (`site/viewers.cc`). A new service or request is closed |

The first plan let viewers read balances. But a caller's greeting names a position of the server, and a false one condemns its folder as an old copy. A false ballot fences a shard, and opening a queue or a file is a write.
So a viewer reaches no server's data.
