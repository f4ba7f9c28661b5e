# A program that waited for a mapped page stopped its neighbours

**How it showed.** A storage server was down, and a program called `write` on a page that it had mapped from there. Its shard's other processes, which had no mount, got no more checkpoints.
The coordinator took that for load and moved the shard. That move, or a drain, then stopped the busy ones for up to 57 s at each try, and they lost their leases.

**Found by.** A tester of this release, before it was cut.

**Cause.** Such a program can take no checkpoint until the page comes. It kept its turn in the node's queue, where a turn that makes no progress holds up its shard. And a move skipped its early checkpoint, so it stopped the others and then waited for this one.

**Fix.** The node takes back the turn of a process that waits for a page and has not begun its checkpoint. A move asks it for an early checkpoint before it stops anybody, and is given up if the process stays stuck for a second.

**Test.** `tests/e2e/test_page_waits.py`, and the scripts `page-wait-stops-its-neighbours` and `drain-stops-neighbours-of-a-page-wait`.

**Cost.** That shard cannot be drained until the server is back, as before.

**Failed attempts.** The first fix looked only for a call in the node's kernel, and passed the tester's scripts. But the stub itself copies what is written to standard output, and a fault there blocks a checkpoint too.
