# `events --kind` refused two documented kinds

**How it showed.** `heavy-checkpoints` and `node-staying` were recorded and documented, but the option called them no kind of event.

**Found by.** A tester of release 0.4.0.

**Cause.** They were missing from the table of kinds.

**Fix.** Both are in the table, which also files `node-staying` among the notable events.

**Test.** `test_events_takes_every_documented_kind`, and the script `documented-event-kinds-are-refused`.

**Cost.** None.

**Failed attempts.** None.
