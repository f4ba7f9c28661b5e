# The test of rotten blobs wanted the resume to find them

**How it showed.** Under load, `test_a_process_resumes_though_every_blob_on_its_node_has_rotted` once waited in vain for "fails its checksum" in the node's log.
The process had resumed with the right memory, and the node had logged its blobs as damaged and fetched 64 of them.

**Found by.** A run of the tests on a busy machine.

**Cause.** The test's own fault. Only a failed try to resume logs those words. By our reading the scrub had found the damage first, and then no try fails.

**Fix.** The test waits for the line that tells of a fetch, which follows either finder. It still demands a right resume, on the rotten node.
`test_a_process_waits_for_a_sound_copy_however_many_tries_that_takes` forces the failed tries.

**Test.** That test itself.

**Cost.** None in the product.

**Second reader.** Agreed with the cause, by reading, and saw that a resume on another node would pass. The test now checks the node, as that reader proposed.
