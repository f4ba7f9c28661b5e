# Do the fault tests notice anything?

The simulation of calls and both sync-point tests passed the first time that they ran. That could
mean a sound system or blind tests, so a rule was removed at a time, in a scratch copy.

| Removed | Test | Result |
|---|---|---|
| The sync of a changed folder; of edited files; of a kept copy; of the database | storage sync points | each fails |
| The redo of edits | storage sync points | fails |
| The sync of `kept/` itself | storage sync points | **passes**: on ext4 the database's next sync commits that name too |
| The sync of blobs; of their names; of the log | checkpoint sync points | each fails |
| A trim's wait for the commit of the checkpoint that allows it | checkpoint sync points | passed at first. A slice of the log held both the trim and the checkpoint, so no replica ever had one without the other. With a 3 MiB record carried forward between them, it fails |
| The database's sync | calls | fails |
| Fences | calls | 35 of 200 seeds fail |
| A write's wait for earlier reads | calls | 61 |
| A lease's exact term (100 ms longer) | calls | 128 |
| The name service's check of incarnations | calls | 2 |
| Planted defects 5, 6, 7, 9, 10, 11 and 12 | calls | 131, 116, 185, 122, 192, 86 and 192 |
| Planted defect 13 | calls | passed at first, as nothing compared a call's lease token with the server's row. With that check, 194 |

## Wrong guesses

- The first long run reported lost writes in some dozens of seeds. The test had been wrong: it counted
  on name replicas to refuse an old disk, when all that they had saved was about the name's previous
  volume. It now compares the volume too.
- Making and freeing a loop device for each power cut, and freezing it to keep everything, took the
  storage test to 25 to 67 s a case. Holding the device open, and a plain `syncfs`, gave 7 to 25 s.

## Changed tests, checked independently

| Change | Was the old test wrong? | What the new one let through, and what fails now |
|---|---|---|
| The store's "repaired" waits for a wiped former member's tombstone | Only by the limit that the same commit wrote into `repair.md`. See below. | A store that gave no tombstones passed all 200 seeds. Runs must now end with every tombstone in place: 14 fail. Without proofs, 10 fail. |
| The calls' old disk compares volumes | Yes: in 7 of 10,000 seeds the old rule relies on a replica that knows nothing of the volume. | Names that ignored commits passed all 200 seeds, as clients refused the copy too. An admission is now a violation: 6 fail. The 2 s lag and a process's own memory are left to their own tests. |
| The audit orders a life's events as they arrived | Yes: with each life's first 46 stamps made late, the old judge raises 53 false alarms, and the new one none. | Nothing found. An outage charged to the clock is still caught. A sleep that is short only in real time now has its spoiled record. |
| The planner attaches without blocking | Yes: with attaches slowed by 5 s and a second power cut, the old one gets 436 false reports of P12, and the new one none. | An attach of 40 s passed, which the old planner failed. It now breaks P9 and P10. |
| Long runs mount with `discard` | It only filled the host's disk. | Nothing found: after 60 cuts and 60 copies amid removals, all 1,923 files were whole. `LongRig` now tests both faults. |

- **`ok` is not always enough before an old disk.** Take members 0 to 3, and copy 0's disk. Replace 3 while it
  is off, and then 2, which is wiped and stays off. The shard is `ok`. Now cut the power, and start only 0 on
  its copy, 2 and 3: they elect an owner that lacks a committed record. The simulator waits for 2's tombstone,
  which `perdure shard list` did not show ([it does now](bugs/early-members.md)). Going by `ok` alone, from 3 s after a damage, 10,000 seeds still pass.
- **Timeouts that never fired passed P12** while servers alone were off in several racks, as the checker took
  those racks to threaten the logs' quorums. It now leaves a server's own machine out: 2,413 reports.

## The tests that changed with the speed work

Someone who wrote none of them read every change to a test, limit, seed or checker rule since `8b46a11`.

| Change | As strict? | Planted, and what fails |
|---|---|---|
| The store's history excuses a forgotten record | **No.** It excused the record's blobs too, which must stay until the trim. | Dropping them passed every test of the store. They are checked again: 25 of 200 seeds fail. Forgetting the wrong record fails 166. Forgetting before the commit fails only 1, and two scripted tests. |
| Random rot picks its blob from the index | **No.** The index lists removed blobs, so 14% of the rot led to a fetch, where 26% had. | Such a pick now also rots a blob that is needed: 26% again, and 20,000 seeds pass. |
| Rot strikes superseded entries too, and a blob with no copy left holds back further damage | Yes. The first strikes more. The second keeps to "while the others have the data". | Counted, not planted: 20,000 seeds damage 93,948 disks, and did 93,938. |
| Scripted, end-to-end and lab rot go through the pack | Yes. The lab's was read, not planted. | No checksum of blobs: 7 scripted tests, 21 seeds and both of `test_rot.py`. None of entries: 1 test. No fetch: 4. |
| A blob's end is judged by reads, and not by its file | Yes | Removing no blob fails 7 tests, the two changed ones among them. |
| The names cache may keep addresses | **No.** The rule moved to the replica, and its check was dropped. | A replica that passed them on passed every test of names. `AReplicaPassesOnNoAddressFromItsCache` fails. |
| The fuzzer's blobs | **No.** Any prefix of a blob counted as right. | By reading. Its length is now checked too. |
| `test_memory.py` counts lost lives | Stricter. In 10 runs of 10 the 15 kills left exactly 15 lines, so there is no slack. | A life that the runtime spoils, in the words of a kill, fails it: 23 lines. The old rule accepted those words. |
| Planted defects 2 and 10 were rewritten | Yes | P2 and P8 still name them. |
| The checker: traces in parallel, disks as files, a later move's probes | Yes, by reading. No rule is weaker, and a trace that is missing is now a gap. | |
| Batches in the storage tests and the calls' simulation, unhurried appends, the doorbell, the fifth attempt at ten crashes, a former member in `test_repair.py`, the rig's wait to unmount | Yes, by reading. Each keeps its old case, or follows a change of design. | |
| An image may have 32 and 20 blobs, where 20 and 12 were allowed | Looser, but these bound a cost, and no fault or answer. | |

## The tests that changed with upgrades and maintenance

Someone who wrote none of them read every change to a test or checker rule since `2511962`.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The lab backs up only the disk that it restores | Yes. P3's age limit is for running free of faults. The copy of ten disks took every machine's writes from 3 ms to 0.1 to 5 s for 48 s, up to 2 s before the crash that showed the old checkpoints, and the record had no fault for it. | In every rule, draw and recorded fault, yes. But that stall was the lab's only slow disk, and it had found two real errors, in P12 and P13. Only their own tests now cover those. |
| P13 excuses a hang that a crash ends | Yes. A server that is killed in a hang restarts on the same bytes as one that was killed before it. | **No.** A write that a partition had held for 14 s passed for a hang, so a lease could outlive its term by that much. A write now shows a hang only with no recorded fault in its way: `AWriteThatAFaultHeldUpShowsNoHang`. In the hour, no other fault touches the hangs. That was read from its list of faults, and its record was not checked again. |
| The time to resume leaves out a planned move | Yes. The clock stops when its conditions first hold, and a hand-back 20 s later is no part of that. | For the promises, yes: no property uses it. The figure is smaller by definition, so it cannot be compared with earlier ones. A move that loses a step, follows a fault or takes over 1 s counts as before, and a pause now spoils its windows. |
| `test_retention.py` forces the last cut before it takes its copy | Yes. A cut that was still due may fall between two reads. | Yes, with the same assertions. A parallel process now also takes a checkpoint first, which leaves a crash just after a cut to [the audit](runs/audit.md). |
| A move's probes end with the load | Yes. It took the probes that a planner sends as it ends for those of a move in the last second. | Yes for every promise, as only figures use it. A move in the load's last instant is now timed by its journal write alone. |
| A test of balance waits 500 s more for shards to come home | No. The design changed: CPU time is averaged over 100 s, where it was 20. | Looser in time, which is a cost and no fault or answer. Its assertions and its wait for the first spread are the same. |
| Planted defect 5 has a new line of context | It no longer applied. | Yes: the same line is changed in the same way. |
| A trace message that was sent before its connection was accepted gets a true lower bound | Yes. The kernel stamps such a message when it is read, and the hour has a row that was "issued" 8 ms after the next one was answered. | Yes. Only those messages change, each bound is one that holds, and it is about 100 ms early at most while the recorder runs. |
| `LikeLinux` takes the handle that a redone create corrects | Yes. It kept an outcome that the kit never sends. | Yes. It takes only one whose inode is the file at that path, and any other overruling still fails. |

**One planted defect was missed, as it had not been planted.** With all of those changes, 12 of the 13 were caught.
A line beside defect 11 had changed, and `patch` used fuzz to put it four lines earlier, where the disconnection that
follows undid it. Refreshed, it breaks P9 and P10 again. `plant.py` now allows no fuzz, and `test_patches.py` fails as soon as
a patch is out of date.

## The planted defects after the path of a call was rebuilt

At `d0e4857` all 13 applied with no fuzz and built, and the checker named a property that each lists. The five scenarios passed without a
defect. That is one run of each, at a load of about 60 to 100. They were built in a checkout, and judged by `plant.py`'s own function.

## A search for what the rebuild left unused

`perdure` was built with `-O0 -ffunction-sections` and linked with `--gc-sections`. We compared its functions and its messages' accessors with
those of the objects, and searched the headers by name for inline functions and options. A branch that can never be taken would not show.

| Not reached in `perdure` | Verdict |
|---|---|
| `BlockingClient::close` | Removed. Only a test called it |
| `sqlite::Database::last_row_id`, `kit::digest_of` | Kept. Release 0.1.0 installed them for the authors of servers |
| `serving::main`, `read_audit` and the audit's fields | Kept. They are for other programs |
| `set_patience`, the strands' `slow_jobs`, `ShardStatus.committed`, and a few options of timing and size | Kept. Tests steer or observe working code with them |
