# A full disk made a running server condemn its sound folder

**How it showed.** A pinned ledger whose disk had just filled stopped for good: "an old copy or a clone: process X is at
write 5 of its handle 2, but only 3 are here". Nothing had restarted.

**Found by.** The lab's `full-disks` run with pinned servers, on a busy machine. No release had it.

**Cause.** On a full disk the engine drops a write that needs room, with the rest of its connection's calls, and the
client is told to connect again. Only once that refusal left did the front ignore the connection. It used to leave
before the next batch. Since replies wait for the volume's shard, it waits among them, and batches run meanwhile. So
write 4 was dropped, write 5 arrived on the same connection, and the engine took the gap for lost writes.

No confirmed write was lost: write 4 had neither run nor been answered. By the code, a handle with no mark would have
got a mismatch in the same way, and a process's ending could have passed its dropped write.

**Fix.** The engine ignores all that a refused connection sends, until it closes. The refusal keeps its place, so the
answers before it still arrive.

**Test.** `Disk.WriteBehindOneThatWasRefusedForRoomDoesNotCondemnTheFolder` failed with the same message without the
fix. It drives the engine alone. The lab's logs do not show single calls, but they fit: the ledger logged no rolled-back
batch, after which every connection is refused at once.
