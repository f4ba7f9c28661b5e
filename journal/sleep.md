# Letting idle processes sleep in place

An OR-Tools planner holds 130 to 170 MB, and most of a fleet is idle between jobs. So 133 of them did not fit a node of 8 GiB. [The design page](../docs/design/sleep.md) says what was built.

All figures are from one planner of 127 MB on four nodes, on a host with a load of over 100 on 32 cores. The sizes are exact, and the times are rough.

| | Resident | Asleep | Asleep through a restart |
|---|--:|--:|--:|
| Its own memory, MB | 127 | 3.6 | 14 |
| The same after a short job | 127 | 16 to 20 | 19 |
| From `queue enqueue` until it runs, ms | 18 to 54 | 40 to 105 | 35 |
| Until the job is done, ms | 23 to 77 | 84 to 158 | 86 |

A restored sleeper holds more because the blobs with its libraries' data also have hot anonymous pages. Storing those apart would remove that.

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

## Left

Processes of a new fleet that start together are still admitted by a guess, and can overfill a node until they sleep. Twelve planners reached 1,400 MB on that node.
The lab has no real planners yet, and 133 have not been run at once.
