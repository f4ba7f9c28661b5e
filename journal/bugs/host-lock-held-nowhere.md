# A shared lock on a host's file kept out no later writer

**How it showed.** A durable program had `flock -s` on a lock file of the host. A program of the host then got the exclusive lock too, and the reader could open its half-written files.

**Found by.** A tester of the files.

**Cause.** The node only tested the lock, and [vouched for that one file's copy](lock-vouches-for-a-torn-copy.md). Any error of that test also counted as a grant.

**Fix.** The node holds the lock on the real file until the program lets go. A resume takes it again, and a host file that changed while no node held it gives `ENOLCK` at its `open`.
Only a file that is gone is locked without asking. Locks on folders and empty files need no longer be refused.

**Test.** In `tests/e2e/test_host_files.py`: `test_a_shared_lock_keeps_the_hosts_writers_out_until_it_is_let_go` and `test_what_a_writer_changed_while_no_node_held_the_lock_is_refused`. All five cases failed without the fix.
The first replaces the test that demanded the refusal of those locks. The known issue's script now exits with 0.

**Cost.** A descriptor on the node for each lock, and a call to release it. A durable reader now holds up the host's writers, as on Linux. After a resume, a holder of a whole file's lock cannot open
any host file that changed during the outage, whether or not the lock guards it, until it lets go. A removal in that time is not noticed. The checkpoint has new fields.

**Failed attempts.** Refusing all such locks stopped the readers of a host's SQLite file. Refusing every file that changed after the lock, without holding it, was not built: a reader of a busy database could never open its log.

**Second reader.** A tester saw the lock end at an unlock, a close, an exit and a kill. A sleeping holder had it again after a crash and after `down` and `up`. Readers of a busy SQLite file of the host, with a journal and
with a log, read nothing torn through four crashes each. But a sleeping holder was refused a file that had changed 5 s before a clean stop, while the lock was held. And a `pause` let a writer in, whose swap of a link went unnoticed.
The gap now begins with the outage, which only the testers' two scripts show. Another found that a folder which was open before the gap could be listed torn, and that a lock whose file had been replaced kept a gap with no end.
`test_so_is_a_listing_of_an_open_folder_but_no_later_file` has both, and failed at the first without the mend.

**Swapped links and folders.** Only the opened file's time was looked at, so an older version could be swapped in. The node now also reports the time of change of each link on the way, and of each folder that looks renamed:
its two times differ, which a new entry undoes, and its parent was modified no earlier. One in the gap gives `ENOLCK`. That costs a number in the log for each, and refuses a folder that got a `chmod` in the gap if its parent was modified afterwards.
`test_so_is_what_lies_past_a_swapped_link_or_folder_but_not_past_a_busy_one` failed without it. A first attempt judged only opens, and that test showed a `chdir` passing the link. It has had no second reader.

**Folders that the holder has been through.** Times could tell neither a swap that a new entry followed, nor a `chmod` or an empty `cp -an` from a rename. Under a lock the image now records each folder's inode number and each link's target,
by its name and its parent's identity, so another host's folders are simply unknown. `test_a_folder_that_the_holder_has_been_through_is_not_judged_by_its_times` failed without that.
It costs a holder five numbers in the log for each folder of a path, and others none. A holder with a gap is also refused a folder that was made before the gap and swapped in after it, unless it had passed that name in between.

**Folders that it first enters after the gap.** Those were still judged by times that a new entry undoes, so a holder read one version's index and another's file. A rename changes both the folder and its parent, and nothing sets a time of change back.
So such a folder now counts as swapped if it is older than the gap, and both have changed since the gap began. The folders above the locked file are recorded as the lock is taken, since they are often busy.
`test_one_that_it_first_enters_after_the_gap_hides_no_swap_by_a_new_entry` failed without that, and the known issue's script exits with 0. It costs one more query for each lock but SQLite's. It has had no second reader.

**A false error, since narrowed.** That turns a wrong answer into a false error: until it lets go, such a holder gets `ENOLCK` in a busy folder of a busy parent that it has not entered before.
The two cases leave the same times and names. Only a record from before the gap could tell them apart, and a lock may guard any of the host's folders. Recording the lock's neighbours too would narrow it, and was not built.
Since `ac02299a`, such a folder is refused only if something that [the holder has seen](../holders-read-sets.md) has changed too.

A further reader found that ten programs' locks could take all of a node's descriptors. They now have a share in all. `test_programs_share_a_part_of_their_nodes_descriptors_for_locks` failed without that.
That reader also found a second SQLite connection refused its log after an outage, since it takes no lock of its own. Opening the database again now ends the gap. `test_a_lock_on_some_bytes_guards_a_log_until_its_file_is_opened_again` failed without that.
An idle holder was refused a file that had changed 3 or 5 s before a crash, in three of five runs. That has [a file of its own](idle-holder-refused-after-a-crash.md).

**Further reader.** A new SQLite connection was refused its log after an outage if an earlier one was closed beside one that stays open. That has [a file of its own](reused-descriptor-reads-a-later-log.md).

**Later reader.** After a crash, nine ways to read, run or enter a swapped link or folder were all refused, but so were unchanged files below a folder that had got only a `chmod` or an empty `cp -an`, once its parent was modified.
The record of folders above has ended that wherever the holder had been before.

**Second reader.** With the record of folders, a tester's holder was refused a swapped folder that had got a new entry, and a link with a new target, after a crash and after a pause.
It could read past a folder that had got a `chmod` and a link that was remade with the same target. Python, gcc and git ran under the lock.
