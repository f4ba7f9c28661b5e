# Letting idle processes sleep in place

An OR-Tools planner holds 130 to 170 MB, and most of a fleet is idle between jobs. So 133 of them did not fit a node of 8 GiB. [The design page](../docs/design/checkpoints.md#sleep) says what was built.

All figures are from one planner of 127 MB on four nodes, on a host with a load of over 100 on 32 cores. The sizes are exact, and the times are rough.

| | Resident | Asleep | Asleep through a restart |
|---|--:|--:|--:|
| Its own memory, MB | 127 | 3.6 | 14 |
| The same after a short job | 127 | 16 to 20 | 19 |
| From `queue enqueue` until it runs, ms | 18 to 54 | 40 to 105 | 35 |
| Until the job is done, ms | 23 to 77 | 84 to 158 | 86 |

A restored sleeper then held more because the blobs with its libraries' data also had hot anonymous pages. [They are now stored apart](#a-fleet-of-133).

## Choices

| Question | Options | Why |
|---|---|---|
| How to free the memory | Stop it at a checkpoint, as an eviction does. **Drop its pages in place** | A resume closes sockets, and a program can see it |
| Which pages | All but the hot ones. **All that are clean** | Keeping the hot ones would cost about 17 MB for each, to save 20 to 60 ms. It was not built |
| What describes them | The page store's own index. **The last `SavedPages`** | A sleep then takes the path of a restore, and needs to know nothing of patches or tidying |
| A second sleep | Reuse the `AbsentPages`. **Retire it, and make another** | A slow read of a page's old version could land after the page had been changed, saved and dropped again |
| What a wake claims | What it touches. **All that it held** | A fault cannot wait for memory without the risk of a deadlock. To keep the line moving, a process that is idle again gives back its claim at once |
| A wake that does not fit | Evict a younger process. **Wait** | With a job for each of 133 planners, that would stop planners in the middle of theirs |
| A site of one node | Always sleep. **Only while memory is short** | Rot in its only blobs would otherwise lose a process that survives it today |
| Sleepers' timers | An entry for each, twice a second. **One clock for the shard, every 2 s** | 1,000 sleepers now make a site write 42 kB/s. With the clock twice a second it was 169, nearly all whole blocks of the log. A crash may add 2 s, not 0.5, to a wait of over 11 s |

## What failed

- A wake that met a rotten blob waited for its repair only if the program touched the page. If the node did, to deliver a signal, the process was resumed. Four of six runs showed it.
- An overfull node evicted a process a moment before its idle neighbours would have slept. It now waits for them, for up to 10 s.
- A wake was let in whenever no other process was awake. Those that had only given back their claims counted as asleep, though they would soon have made room.
- The kernel's wrapper of a restore's source did not pass on that the process was asleep. Its pages then came back in the background, uncounted, and twelve planners reached 897 MB on a node of 570. They now reach 407.
- A wake could wait for ever. Two younger processes that polled took the memory that a sleeper had given up, and it was still in line over 5 minutes after its signal. After 5 minutes, a wake now counts as a resume does, so younger processes stop for it. A shorter wait would stop planners in the middle of their jobs whenever a fleet takes turns.

## A fleet of 133

`tools/benchmark/planners.py fleet` puts 133 OR-Tools planners on one node of two cores. It sends each a message after a restart and after the rack's loss, strikes both amid a round of jobs, and checks the ledger.
Its runs found three bugs: [a new fleet overfilled its node](bugs/a-new-fleet-overfilled-its-node.md), [sleepers were stopped for pages that nobody held](bugs/sleepers-were-stopped-for-claimed-pages.md),
and [a resumed idle process never fell asleep](bugs/a-resumed-idler-never-slept.md).

A profile of a restart of 40 showed over half of the node's time in its restores, mostly in unpacking. The figures are the CPU time of the node and the planners, for each planner, until all had answered. They include the node's own start, and the host had a load of about 100.

| | CPU time, ms | Memory then, MB |
|---|--:|--:|
| Before, under a profiler | 81 | 15.7 |
| Pages over files in blobs of their own, and fewer checks of the host's files, under a profiler | 69 | 11.8 |
| The same with no profiler | 57 to 59 | 8.7 |
| And reading ahead only in a scan | 54 to 61 | 8.0 |

- The first change moved much of the unpacking from the restore to the wake's faults. It applies only where a save has 32 such pages, so a small program gets no further blob.
- The checks of the host's files had looked at the same 400 files every 20 ms. They now rest ten times as long as they worked, up to 1 s, which took them from 9% of the samples to 2%.
- A fault used to read more after every eight in the same blob. Python's wake touches each blob in a few places, so that read too much. The change saves memory, and its gain in time is within the noise.

The whole fleet ran only with smaller tables, and a node that was smaller in about the same proportion, since the full one takes over 11 GB of disk. Its two cores were shared with other work.

| 133 planners | `60ae5462`: tables of 50 MiB, on 4 GiB | `eef50d06`: tables of 25 MiB, on 2.5 GiB |
|---|--:|--:|
| Memory of a sleeper, MB | 4.1 | 4.1 |
| From a message until a sleeper has it, ms | 90; 56 | 48; 74 |
| From a restart until each has answered, s | 6.4; 8.0 | 5.3; 4.5 |
| Their CPU time and their node's until then, s | 10.1; 12.0 | 8.8; 7.4 |
| The same from their rack's loss, with the command that sends the messages, s | 8.4; 8.1 | 6.9; 5.5 |
| From a restart, and from a rack's loss, amid jobs until all are done, s | 16 and 15 | 28 and 13 |
| Jobs, each paid once | 532 | 532 |

A run between those two took 11 and 18 s, while its cores were far busier. What is left is about a third each for the restore, for the wake's faults, and for the rest: mapping libraries, the node's loop and the next checkpoint.
The next steps would be to share the libraries' relocated data between a fleet's processes, and to store the pages of a process's last wake together.

## Left

- On a node that gave each loading planner a twentieth of a core, six were still stopped during the fleet's first start. They had probably counted as loaded because they grew so slowly.
- In the last run, planners were stopped for memory 107 times. One smaller run (40 planners, tables of 20 MiB, on 800 MiB) counted by step: none before the faults amid jobs, 12 in that restart, 17 in that rack's loss, and 3 in the check after it.
  The likely cause is that a process that had woken is restored with all its pages, so the fleet no longer fits.
  Restoring one that had only lately woken as a sleeper would avoid that.
- A wake claims all that its process held, so a fleet that does not fit wakes in waves.
