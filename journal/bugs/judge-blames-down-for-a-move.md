# The outside check blamed `down` for an earlier resume

**How it showed.** [A run](../runs/check.md) broke `down-saves`: a silent client had last run 1.5 s before a `down` that gave 0, where
1 s is allowed. Its report of that had reached the recorder 0.95 s before `down` began.

**Found by.** The outside check's seventh run.

**Cause.** A silent client tells of its first resume, and then ends. The judge took that resume for the one after `down`, though a
move may come first. `checkpoints` is judged by the same lines.

**Fix.** A report that the recorder already had when the command began is not judged, and does not count as a test of the promise.
Every other is judged as before, with the same limit. That includes a failover during `down`.

**Test.** `tests/check/test_judge.py`. Its case `moved before it` failed before the fix. Three real breaks are caught before and after.
The record of that run was not judged again.

**Cost.** A client that has moved first tests nothing, as before. A move that takes over 1 s, and is still under way when the
command begins, would still be reported.

**Failed attempts.** None. Going by the client's own time of the resume was not tried: an old clock would then excuse an old checkpoint.

**Second reader.** Read the change, and found it as strict. Both times are from the recorder's clock. A client that has told of a resume before the
command tells of no other, so no lost checkpoint could show in it before either. The check was not run.
Another found `tests/check/test_judge.py` as strict now that it loads the judge by its path. No assertion changed, and its five tests passed.
