# One line for a node's memory

Release 0.4.0 had three ways into a node's memory, and an exemption. Wakes stood in a queue, resumes asked again every 500 ms, starts asked through `Admission`, and an upgrade's new program did not ask at all.
Testers showed a fault at each seam: [a resume starved](bugs/wakers-starved-a-resume.md), [an upgrade overfilled its nodes](bugs/upgraded-sleepers-overfilled-their-nodes.md), and [a rollout killed what it could not replace](bugs/rollout-killed-what-it-could-not-replace.md).
[The design page](../docs/design/overload.md#memory) says what was built. Only that was built, so the other options were judged by examples, and have no measurements.

| Question | Options | Why |
|---|---|---|
| Who stands in the line | All. **All but new processes** | A new process is new load, and must leave the reserve. It already waits in `Admission` for the disks, which asks the room when its turn comes |
| May a waiter be passed | Never. Always. After 10 s at the head, as wakes did. **Unless it would fit once the jobs of the last 10 s are done** | In strict order, one process that cannot fit stops every wake. With free passing, small ones starve a large one. With 10 s each, 30 hopeless resumes would hold a wake up for 5 minutes |
| Does an older arrival stop a younger process | Always, as before. Only after 5 minutes. **At once, unless either has woken for a job or is on its turn** | An established fleet must outlast a rack's loss, whatever was started since. But among processes that take turns, a stop resets a job's connections and gains nothing. That is the likely cause of the [107 stops of a fleet of 133](sleep.md#left) |
| Who stops for a waiter | A younger one, as before. Any. **Any that has run for 5 minutes, the youngest first** | By age alone, the youngest waits for ever. If any may be stopped, a long line of planners stops each in the middle of its job, and an elder takes its place back at once |
| Who passes one that has waited for 5 minutes | Nobody. Anybody. **Those that leave room for it** | With three large processes in turns, one is always due, so small wakes would wait for minutes beside free memory. With no bound, jobs of 4 minutes would starve it |
| What a replacement gets | No check, as upgrades had. A place in the line. **Its predecessor's claim, or else a place in the line with that size** | A waiter would otherwise take the room in the moment between the two programs. The size is in the log, so it survives a failover |
| How a lately woken process is restored | Whole, as before. As a sleeper. **With its whole claim, and its pages on demand** | A replay cannot stop to ask for memory. With its pages absent, it gives the claim back after 100 ms of idleness, as a wake does, and needs no checkpoint first |

`tests/node/memory_model_test.cc` runs random mixes of workers against the real `MemoryRoom` for three simulated hours. It demands that what is granted fits, that no worker is stopped before it has had its turn, and that each waits for at most one turn of each other.

**Cost.** A node that stays overfull now stops a process every 5 minutes for each that waits, where it used to leave the youngest waiting for good. Each stop resets that process's connections.

## What failed

- The first version passed a claim on only once the old life was gone. `run --replace` goes on as soon as the end is in the log, which is a turn of the loop sooner, so a waiter got the room.
- For the sake of one rule, the first version let no arrival stop anybody before 5 minutes. In the case `no-refusal-past-memory`, two of ten established processes then waited after a node's loss, behind some of 50 later ones. Release 0.4.0 passes that, so the rule of age came back.
- `perdure resume` of a process that had never run was a fourth way in. It resumed with a size of 0.
