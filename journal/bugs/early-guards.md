# Bugs in guards, limits and parsers

| Symptom | Cause | Test |
|---|---|---|
| A frozen or tampering stub held its node's loop for 5 s, which is a failover for every neighbour. | The node waited for any stub as long as for one that a busy host had not run. | `test_a_stub_that_makes_the_node_wait_is_given_up_on`, `AStubThatNeverAnswersIsLostRatherThanAwaited` |
| A program with a heap of 2 GiB failed over from node to node without end, and took its neighbours along. | A long copy on the loop kept the heartbeats back. See [long turns](../long-turns.md). | `AnOwnerThatShowsLifeThroughALongTurnKeepsItsShard`, `test_a_program_that_is_large_causes_no_failover` |
| One huge `write` to the output went into the node's memory and log all at once. | The log held a program back only between system calls. | `test_a_program_that_is_large_causes_no_failover`, `test_one_huge_write_to_the_output_arrives_whole_across_a_crash` |
| `yes` could fill the disks that every process's log needs. | Output and journals had no limit. | `test_a_hog_is_refused_at_its_limit`, `test_a_full_output_is_reported_with_the_way_out` |
| A program could hold any amount of memory, by making filled pages `PROT_NONE` or by calling `mmap` from its stub. | Only the emulated map was counted. | `test_memory_that_is_filled_and_then_hidden_parks_the_process`, `test_memory_taken_through_the_stub_counts_against_the_limit` |
| Pipes and sockets could fill the node's own memory. | Only each one had a limit. | `test_a_hog_is_refused_at_its_limit` |
| Opening 65,536 descriptors took the node 25 s. | Each search for a free number started at 0. | `test_a_hog_is_refused_at_its_limit` runs it, but does not time it |
| With a full disk, a one-node site took no checkpoints, and `status` said that all was well. | `status` gave trouble only for shards with no owner, and the log was on that disk. | `test_a_full_disk_is_reported_and_work_resumes_unaided_once_there_is_room` |
| After a power cut in its first start, a site never became ready. | One etcd member had founded the cluster. Each empty one asked it first, found no quorum, and never asked the other. | `test_a_first_start_that_only_one_etcd_member_got_through_is_finished_by_the_next` |
| With the wrong key, `run` waited 30 s, and `ps` printed an empty table and exited with 0. | A refused key counted as an outage. | `test_commands_and_servers_with_another_key_change_nothing` |
| A `#!` line's interpreter could hold a zero byte, or be cut at 255 bytes to another program's name. | The line ended only at a newline, or wherever the read did. | the fuzz target `script_line` |
