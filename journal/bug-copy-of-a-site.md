# A copy of a running site acted on the original

**How it showed.** `up --dir COPY` failed on the taken ports, but left the copy's servers running. They displaced the original's, and confirmed writes went into the copy.
`rm --purge --dir COPY` and `ledger transfer --dir COPY` changed the original, with status 0.

**Found by.** A tester of the operator's tools.

**Cause.** A copy has the original's addresses and key, and nothing tied a command or a server to the folders beside its site.toml.

**Fix.** If no node or names replica of this machine runs from its folder, and one answers at its address all the same, `up`, `serve` and every command but `down` refuse (`site/twin.h`).

**Test.** `tests/e2e/test_copied_site.py`, whose first two failed without the fix.

**Cost.** A look at one lock for each command, and one refused connection for each such part if the site is stopped. An original that takes over 2 s to answer is missed,
as is one on another machine. A copy that is started while the original is stopped takes its place, as a move does.

**Failed attempts.** The first version compared a `Result<optional>` with an empty `optional`, which is never equal, and so refused nothing. See [the same mistake](bug-lock-of-an-ended-part.md).

**Second reader.** Started a copy without the nodes' folders, which passed for a bare site.toml. `up` and `serve` now count a missing folder too, but only for a machine that has some folder there: counting all refused a second machine on the same host.
The refusal at first advised other ports. A copy that had them joined the original's etcd, whose members' addresses are in its data, and made sound members set their data aside.
Now a member notes its address in its folder, and refuses to start elsewhere while that member still answers there: `test_a_copy_with_other_ports_stays_out_of_the_originals_etcd`.
A copy that starts while the original is stopped, or that was made under 0.1.0, [founds an etcd of its own](bug-etcd-at-other-addresses.md).
Another started a copy with other ports beside the original, also with one of the original's members stopped. It was refused both times. With a key of its own it started. The original stayed healthy in all three.
A sound site became healthy after a restart, a crash and a move of its folder, and with an empty `address`, a garbled one and an emptied member.

**Still open.** Release 0.1.0 stored no [token](two-sites.md), so nothing tells a copy of its site from a move. If the copy starts first and changes the data in their PostgreSQL or Redis, the original is refused.
`tests/known_issues/copy-of-an-old-site-takes-its-database.sh` removes the tokens of a new site to show that on Redis: the copy dequeues the original's job. A site that release 0.1.0 itself had made gave the same result.
No fix was tried, nor was PostgreSQL.
