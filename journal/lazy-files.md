# One copy of a large file for each node, read as it is used

## Problem

A mapping of a mounted file was read through the log into each process, up to 1 GiB, and `MAP_SHARED` was refused. So every planner had its own distance matrix, in memory and in its checkpoints.
A bundle was read whole at each resume, packed and hashed at each `run`, and read again for each shard.

**A wrong guess.** Libraries and bundles were thought to be stored for each shard. Their blobs are named by their content, so a node already had one copy. Only the work was repeated.

## Options

Only the chosen ones were built. The rest were judged by reading.

| Question | Chosen | Rejected |
|---|---|---|
| Who keeps a mapped version | Its storage server, as an open file with no name. Handles already give it a lifetime | The shard's blobs. No resume would need the server, but each first `mmap` would wait for the whole file to reach four disks |
| A snapshot of a shared folder's file | A whole copy, before `mmap` returns | Copying in the background under a lease. A crash ends the lease, and the host could then overwrite the only copy |
| How pages come in | userfaultfd on a shared memfd | A sparse file on the node's disk behind `PROT_NONE`. Linux would evict for us and a restart would find it warm, but nothing would check it for rot, and each fault would need a stop |
| How the node fills the memfd | `UFFDIO_COPY` | `pwrite`, which with huge pages shows zeros in the neighbouring holes |
| The node's own access to a hole | Let it fail, fetch that page, and go on | Fetching first, which costs every access and races with eviction |
| Knowing an unchanged bundle | A cache from an XXH3 of all its bytes to its SHA-256 | Files' times, which miss stores through a mapping. A tree hash, which renames the bundles of stored processes |
| Writes under a shared mapping | The mapping keeps its version. Its own image gets `ENODEV` or `ETXTBSY`. That was [a wrong answer](shared-mappings.md) | Refusing all writers, which the host's programs would not heed |

## Results

`tools/benchmark/mappings.py`, with the site on tmpfs, on 8 cores of a 32-core virtual machine whose others had a load of 140 to 180. One run each, so small differences mean nothing.
Before is `fd159184`, and after is `892e04d6` before its last rebase.

| One node, seconds | Before | After |
|---|--:|--:|
| Mount, 400 MiB: map, and read 20,000 random cells | 1.9 | 1.3 |
| The same, and read each page | 1.7 | 0.6 |
| Bundle, 1 GiB: first `run` | 8.5 | 8.1 |
| Second `run`. The cache of IDs and the offers were not timed apart | 2.5 | 0.35 |
| Map, and read 20,000 random cells, for the first time on that node | 0.12 | **1.9** |

| Five nodes, a replicated server, 100 Python processes. Before, 4 GiB was refused | 1 GiB | 4 GiB |
|---|--:|--:|
| All have started and mapped it, s | 1.6 | 1.5 |
| All have read their 10,000 cells, in 100 rows, s | 4.3 | 3.7 |
| The same after a crash of the site, s | 4.1 | 3.3 |
| The most that a node held, MiB | 621 | 660 |
| One process reads each page, s | 1.5 | 6.0 |
| One process reads 20,000 random cells, s | 2.2 | **17.6** |

Scattered reads are the worst case: each is a round trip, until a quarter of a stretch has come. Reading further ahead would help them, and would cost a fleet that uses little of the file.

## What failed

The first version freed a lazy file wherever its last holder let go. That was the node's loop, at the process's exit. With 4 GiB the node missed its heartbeats before the exit was logged,
so the successor ran the program to the same point, and so on for 20 failovers. Large files are now freed on a thread of their own.

## What is left

After a restart every node fetches its pages again from one server, which sent about 0.7 GB/s here. A checked cache on each node's disk would end that. A bundle does not have the problem.
