# `retain --disk` changed many processes without `--yes`

**How it showed.** A limit of 1 KiB ended three workers.

**Found by.** A tester who checked clients' records against the promises.

**Cause.** Only the `--keep-` options asked for consent.

**Fix.** `--disk` does too.

**Test.** `test_a_new_disk_limit_for_several_processes_needs_consent`.

**Cost.** A script that raises the limit of several needs `--yes`.

**Failed attempts.** None.
