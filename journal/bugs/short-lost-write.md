# The only good copy was destroyed after a short lost write, or in place

**How it showed.** On a full disk a program wrote and flushed a copy of 100 bytes, and its child removed the original while the copy was open. After a lost write of any size, the original
could also be overwritten in place, which needs no room.

**Found by.** Testers who tried to break [the guard](lost-write-guard-has-gaps.md).

**Cause.** A short write to an open file was taken for a line of a log, and held up no other process. And the guard did not look at writes.

**Fix.** Every loss that its writer does not know of counts. A write below the size that its open file has seen first waits for the earlier writes to other files, and is then guarded as a removal is.

**Test.** `WriteBehind.TheOnlyCopyOutlastsAShortLostWriteToAFileThatIsOpen` and `NorIsItOverwrittenInPlace`, which failed without the fix. The first replaces
`ALostLineOfAnOpenLogStopsNoRemovalByAnother`, which demanded the bug: the two programs make the same calls.

**Cost.** After a program has lost a line of its log, on a descriptor other than 1 or 2, its children cannot remove or overwrite mounted files until it next writes to that log, syncs it or closes it.
An overwrite waits one round trip if a write to another file is in flight, and for as long as that file's server is away. The checkpoint has a new field.

**Failed attempts.** None were built. Waiting for each short write, as on descriptors 1 and 2, would cost every burst of them a commit each.

**Second reader.** Found that Python kept the refused bytes in its buffer and wrote them again as it closed the file, which passed. The same overwrite is now refused eight more times, unless that open file
is read or is given another. `NorByABufferedWriterThatTriesAgainAsItCloses` failed without that.
With no limit, a loop that waited for room never got through, which another tester found and `ButALoopThatKeepsTryingGetsThrough` shows. Such a loop can still overwrite a file whose copy was lost, after nine errors.

**The end of it.** Since 0.3.0 a write waits for its answer, but a process that began earlier kept these guards, nine tries included. Now its conversion holds every new system call until the old writes are answered.
If one has failed and no `fsync` or `close` has told the program, it is killed with that reason, as after a failed burst. Otherwise the failures are forgotten, so no new file can inherit one.
Telling it at its next call was the old way, and no rule about that call could tell a retry from an overwrite of the only copy. The emptied `WriteBehind` stays, since a call that was blocked at the conversion must end under the
old rules, so such a process still has no gathered writes or read-ahead. The tests are `AConvertedProcessIsEndedForAWriteThatItWasNotToldOf` and `test_stored_writers.py`.

**Second reader of the conversion.** Four jobs with threads and children were crashed under 0.1.0 and under 0.2.0 while their server was frozen and their writes were unanswered. They were converted, crashed again, and finished with every byte in place.
The altered tests now demand the kill, its reason and the untouched files. The process whose upgrade used to be refused is ended before it can be upgraded, which is tested in its place.
