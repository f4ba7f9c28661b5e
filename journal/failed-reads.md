# A failed read is neither an end nor an absence

Five seconds of read errors could cost a replicated server its confirmed writes. The code asked "is it there?" and "what does it hold?" with calls that fold every failure into "no" and "nothing",
and then acted on the answer: it truncated, replaced or deleted. No single try can tell an error that will pass from a bad sector, so the design must be right for both.

## A spool that cannot be read

| Option | Verdict |
|---|---|
| Fail the copy's opening, and try again | Right for an error that passes. A bad sector would keep the copy from ever being seeded |
| Try again for some seconds, and then treat it as the end | Needs a timer, and loses the records if the errors last a second longer |
| **Mark the copy, and keep the file** | Chosen. It is what a failed read of the database already does. If another copy is whole, this one is seeded. If none is, it appeals, and each appeal reads the kept file again |

Rot does not mark the copy, since a torn tail after a power cut looks the same, and every standby may have one. The spool just stays until the log has given the copy a later record.

## Combining spools

A record names the one before it by its hash, and a spool holds only committed records. So the records of all spools are one pool, and any that follows a copy's last may be applied.
A rebind could have ranked the copies by runs of indexes that each node reports. But a stored file may itself contain records, and a search past the damage would find those.
So the command gathers the records first, and ranks the copies by following the hashes.

## Blocks that no disk can read

| Option | Verdict |
|---|---|
| Never list a block whose read fails | One bad sector in the last sound copy would keep the whole server down |
| List it after a wait | Errors may outlast any wait |
| **Wait 20 s, list it, and keep looking** | Chosen. The wait is shorter than the 30 s for which callers put their timeouts off |

A copy that finds a lost block at a peer does not write it in place, because a server or an applier may be changing that file. It marks itself, and the usual mending fetches the block.

## Verdicts

Whether a marked copy may appeal, be mended or be salvaged was decided by searching the mark's text for "damaged". The mark now begins with a `Verdict`, and a refusal of `copies/2` says whether the source's database failed a check.
Marks of earlier releases are still read by their words.

## The full sweep

`THOROUGH=1` was run once on a backup, a restore and a rebind, and found nothing. The rebind has 1,328 calls to fail, at about 5 s each, so three sites shared them. The first was stopped once it had passed the point where the second began.
A pinned server's start has [a sweep of its own](bugs/failed-read-repeated-an-append.md).

## What is left as it was

- A server's folder that cannot be listed does not stop the only node, though it holds a second count of that node's starts. A server's failing disk would otherwise stop the whole site. The first count, in `control/`, must be readable.
- Caches, such as the table of names and the table of seals, are rebuilt if they cannot be read.

## A trap in the change

A `Result<bool>` converts to true whenever the lookup has worked, whatever it found. The lab's checker still tested `is_owned_storage` in that way, and so took every pinned storage server for a replicated one.
Its three runs with pinned servers then had no verdict. It now unwraps the result. A search for the other functions that changed to that type found no more such tests.
