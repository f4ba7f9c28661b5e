# `retain` did not free a process that waited for disk space

**How it showed.** `test_a_held_process_goes_on_once_its_old_output_is_dropped` failed once in a repeat of every
end-to-end test under load: the process waited for good.

**Found by.** That repeat.

**Cause.** A cut is logged like any other input. When the log had refused a batch, or the process ran with `--parallel`,
only a checkpoint could log it. That checkpoint waited for the process's share, which still counted the bytes that it
would free.

**Fix.** Bytes that the life has cut off, and the log has not, do not count against a blob. The blob must still fit on
the disks.

**Test.** The same test, now also with `--parallel`. That case failed three runs in four without the fix.

**Cost.** A process may be over its share by one checkpoint until the cut is logged.

**Second reader.** Lowered the limit on a `--parallel` process's journal after a crash, and it finished with whole lines. The
path for a full disk was only read.
