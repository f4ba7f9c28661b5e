# Bugs that the lab's faults found

| Symptom | Cause | Test |
|---|---|---|
| After bits flipped in a node's blobs, a process is parked: "lost 20 times", though three other nodes hold its checkpoint. With fewer blobs it takes up to 16 tries to resume. | A restore stopped at the first damaged blob, and only that one was repaired before the next try. | `test_a_process_resumes_though_every_blob_on_its_node_has_rotted` |
| Blobs that a node holds for other owners stay damaged long after it has found dozens of its own so. | The scrub kept its pace of one blob in 2 s, whatever it found. | `ADiskWhoseBlobsHaveAllRottedIsRepairedInSeconds` |
| After a machine comes back with an old disk, its etcd panics ("tocommit is out of range"), and again at each `perdure up`. No call fails, so only its log shows it. | Raft takes a follower's acknowledgements as permanent. Only an empty folder led to a fresh admission. | `test_a_member_of_etcd_with_an_old_disk_rejoins_and_counts_again` |
| A server cannot be started on a port that another has just left. | A listener on a fresh port lacked `SO_REUSEADDR`, so its closing connections held the port. | `AFreshPortCanBeTakenWhileItsLastConnectionsLinger` |
| By reading: just after a resume, a signal handler's monotonic clock gives a wall time. | A log can end with clock readings that the program has yet to reach again. The stub hands those out in order, so whatever pre-empted the thread took them. | `test_no_signal_comes_before_the_calls_that_the_stub_had_answered` |
| P2, once in a run under the address sanitizer: a resumed program finds a file's bytes in pages that it had written. | `mremap` moved or grew a private mapping of a file while pages were being copied off the loop. The copy went by the earlier map, and took the new pages for anonymous ones. | `AFileThatIsMovedOrGrownDuringACopy`, `test_every_page_holds` |
| P3: a node that wakes from a pause restores a replaced process from its stale checkpoint, for a tenth of a second. Nothing of it is exposed. | A server said that the shard had a newer owner. That counted as a lost life, and the retry came 2 ms later, before the store had heard. A retry now waits for a quorum to confirm the owner. | `test_every_promise_holds[frozen-racks]` |
| P9, in an hour at `small`: after a node's blobs rot, all its processes are parked, though other nodes hold their images. | Twenty failed restores, or 22 s, parked a process whatever the cause. The repair took longer. Each damaged blob queued 16 more checks on the thread that writes the repairs, which is the likely reason. The scrub now checks a few at a time, and a process waits for as long as it has other replicas. | `test_a_process_waits_for_a_sound_copy` |
| In the simulator, not the store: 2 of 100,000 seeds (56134, 84545) end with a shard of two members that waits for a blob. Nothing wrong is served. | Both disks were damaged at once, which the simulator means to avoid. It took the first for repaired: once as a superseded index entry hid the rot, and once as the blob had no copy left. | Those seeds |
| P12, 23 times in an hour at `small`: a call waits 7 to 10 s for a dead server, and never times out. | Its shard could not commit, with one rack off and another's disk stalled. A timeout leaves out the wait for a commit, and did so even though the server was down as well. | `CallsToAServerThatIsDownTimeOutWhileTheLogCannotCommit` |
| In the lab, not the system: P3 for one shard in that hour, whose last checkpoint was 17 to 21 s old. | `back_up_disk` copied all ten disks, though one was to be restored. That stalled them, and the record knew of no fault: the servers' own writes took 0.1 to 5 s for the next 45 s. It also caused the stalls of the row above. Only the disk that will be restored is copied now. | `BacksUpJustTheDiskThatItRestoresNext` |
