# A program read another's core or saved journal

**How it showed.** On a personal site, a program with no grant found another process's data in the file that `perdure core` wrote.

**Found by.** A reading of the fix that hid backups.

**Cause.** Programs read the host as the site's user, so mode 0600 did not keep them out.

**Fix.** Both commands mark their files with an extended attribute, which look-ups, mounts and bundles refuse. A core is also known by its folder, which covers those of 0.3.0.

**Test.** `test_a_program_reads_no_core_or_saved_journal_but_a_copy_that_it_is_given`.

**Cost.** One more system call for each name, and three for a private file. To give a program such a file, copy it or let its group read it. A journal is not covered if 0.3.0 saved it last, or if its file system has no attributes.

**Failed attempts.** None was built. Opening each file to read its header would end the storage server's locks on it.
