# A process that was parked for memory could not go on

**How it showed.** A process that outgrew `--memory` was parked with its state, and parked again at each resume. It could only be started afresh.

**Found by.** The review of release 0.1.0.

**Cause.** The limit was fixed in the Spec. A program can learn it, and is refused by it, so a replay under another would diverge.

**Fix.** `perdure resume --memory SIZE`. The new limit is in the Base, and decides at once who is parked. The program gets it as a logged event
after its replay, and checkpoints keep it. An upgrade passes it on. A node of release 0.1.0 refuses the request.

**Test.** `test_a_process_that_was_parked_for_memory_goes_on_with_more`.

**Cost.** One more option, and one more field in a Base, an entry and an image. `run --replace` takes its own `--memory`.

**Failed attempts.** The first changed the life's Spec, of which the kernel has a copy. The process was no longer parked, but got `ENOMEM`.

**Second reader.** A tester raised the limit of parked and of running processes, with and without `--parallel`, and of some that 0.1.0 had started or parked.
Each then grew past its old limit, in memory or in `/tmp`, and ended well after crashes before and after a checkpoint. An upgrade and a lower limit were not tried.
