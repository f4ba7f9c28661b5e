# The lab dropped the site's ID at a real power cut

**How it showed.** In a restart on 150 hosts, the median host dialled 660 times in the first second, before any server ran. No answer was wrong.

**Found by.** The hosts' TCP counters. Open connections rose by 1,160 in that second and fell again in the next, so the dials were answered, and there was about one from each node to every other.

**Cause.** `join` writes `site.toml` again after a real cut, for its new trace sockets, and left out the `id` that the nodes had recorded. A node whose file has no ID asks every node for it (`site/identity/id_poll.h`), and a names replica serves nothing until it has their answers. A real machine keeps its file, and so does a lab on one host.

**Fix.** The lab keeps `id` and `former_ids`. Restarts that were measured with `--real-cuts` before this paid for the poll. The gain was not measured at full size.

**Test.** `SiteFile.KeepsItsIdWhenItIsWrittenAgain` fails without the fix.
