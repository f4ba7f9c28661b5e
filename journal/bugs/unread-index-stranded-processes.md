# An index of blobs that could not be read at a start was never read again

**How it showed.** After a power cut, every node's reads failed for 3 s. The processes then waited until the nodes were restarted, and `status` called their data damaged. Nothing was lost.

**Cause.** Logs and blobs that could not be read were tried again, but pages of the index were not.

**Fix.** The pages are tried again, at least every 16 s. Their entries are judged by the rule of a start: the latest entry of a blob counts, unless a later one overlaps it.
A blob that is found this way is read and checked before it counts. Two more rules cover what happened meanwhile:

- A copy that was written since the start, or that reads well, is never replaced by a late entry. It may have been acknowledged.
- Entries that lose are cleared on the disk. Otherwise one could hide the good copy at the next start.

| Option | Verdict |
|---|---|
| Execute the node again once the pages can be read | It needs no merge, but ends the node's running processes for the sake of those that wait |
| Copy the blobs out of the guarded space | It needs no merge either, but doubles the space and the time |
| **Merge the entries** | **Chosen.** Nothing was written to the guarded space meanwhile, so the entries mean what they meant at the start |

**Tests.** `Damage.AnIndexThatNoNodeCouldReadAtItsStartIsReadLater`, the script `passing-read-error-strands-every-process`, and `UnreadIndex`, which merges in two steps among random writes and removals, on 300 seeds.
