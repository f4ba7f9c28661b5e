# An upload that a resume had cut ended with status 0

**How it showed.** A program sent 4.5 MB to a slow peer, was paused and resumed, and then shut down and closed its socket. The peer got
128,672 bytes and a reset. No call failed, and the status was 0.

**Found by.** A tester of the clients.

**Cause.** A stream that was cut before its close was taken to have told its program. One that only sends makes no call that tells.

**Fix.** A stream notes that a resume has failed one of its sends, and whether the program has since been given its error. If it has not, the close
counts as having dropped bytes: there is a report, and status 74.

**Test.** `test_bytes_that_a_resume_has_dropped_fail_a_program_that_was_not_told`, and `test_an_idle_stream_may_be_closed_after_a_resume`.

**Cost.** None. Bytes that the host had already taken can still be dropped unsaid, as when a machine crashes. The peer gets a reset.

**Failed attempts.** None.

**Second reader.** A tester ran the finder's script again, which now ends with 74. Clients that repeat failed uploads, with `urllib`, `http.client`, `asyncio` and `curl`,
went through five crashes and five pauses, and each ended with 0.

**Later reader.** An upgrade forgot such a loss, and the new program ended with 0. A checkpoint now notes it, and each successor inherits the note (`test_dropped_bytes_are_not_forgotten_at_an_upgrade`, which failed before).
At first that missed a close whose answer came while the program was held at its point, which the tester's case showed. To bar the upgrade instead would have barred every later one.

**Second reader.** The note passed through two upgrades and a crash to status 74, and `run --replace` cleared it. A successor that ends with 0 within its watch gets 74 too, so that upgrade is undone.

**Later.** Bytes that the host had taken [now count too](upgrade-cuts-a-sent-report.md), while the connection is open.
