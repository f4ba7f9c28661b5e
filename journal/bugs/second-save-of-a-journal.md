# A second `journal --into` trusted the first one's copy too much

**How it showed.** After a trim, new lines that looked like the saved ones were not added. And after a failed write-back, the repeat gave 0 for a copy of which the disk had a sixth.

**Found by.** Outside testers of the clients and of the operator's tools.

**Cause.** A copy was compared only by its bytes, and those came from the page cache.

**Fix.** A copy has its first offset in an extended attribute, and is moved aside if that has changed. Its cached pages are dropped before it is compared.

**Test.** `test_a_trimmed_journal_that_begins_like_its_copy_is_saved_beside_it`, `test_a_copy_that_only_the_cache_holds_is_saved_again`.

**Cost.** Each save reads the old copy from the disk. Where there are no extended attributes, each save of a trimmed journal makes another copy.

**Failed attempts.** None.
