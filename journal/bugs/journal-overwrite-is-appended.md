# An overwrite of a journal's start was appended

**How it showed.** A program read `120` from its journal, went back to the start and wrote `125`. The journal then held `120125`.

**Found by.** An outside tester who checked a record of clients' requests.

**Cause.** A seek was noticed only if it left the cursor elsewhere than the opening had.

**Fix.** Any seek that names a place is remembered, so the write gets `EPERM`.

**Test.** `test_a_write_after_a_seek_to_the_start_is_refused`. It fails on release 0.3.0.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** A write after `fseek` to the end then failed if another descriptor had appended. A seek to the end's offset now counts as none.
