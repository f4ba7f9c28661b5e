# Other processes' host files used up a node's descriptors

**How it showed.** On a node with 1,024 descriptors, four idle programs had each read and closed 200 host files, and a fifth got `ENFILE` after 64. A restore
counted nothing, so a node that took over many such processes could run out of descriptors.

**Found by.** A second reader of [the first limit on host files](host-files-exhaust-node.md).

**Cause.** Each pinned file held a descriptor for as long as any process's checkpoint or log named it.

**Fix.** Descriptors are a cache, of half of the node's. The file that was used longest ago is mapped and closed, and is copied to a new memfd when it is wanted.
So a process's share no longer depends on its neighbours, and a restore needs no more than the cache.

**Test.** `test_a_node_holds_and_restores_more_files_than_it_has_descriptors`, and `SealedFile.OneThatHasGivenUpItsDescriptor`.

**Cost.** Only on a node with more pinned files than that half: a copy at each reopening, and a second copy in memory while a program maps the first. At most 32,000 files are
mapped so. Past that the old shortage returns.

**Failed attempts.** None. Making idle neighbours take checkpoints was rejected, since it does nothing for a restore.

**Second reader.** A tester of the files mapped 90 host files on a node with 512 descriptors, crashed the site and removed the files. The bytes were the same after the resume. Many processes at once were not tried.
