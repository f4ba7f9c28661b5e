# A kill after a slow reservation of room failed a lock holder's write

**How it showed.** The storage server was killed as it reserved room in a file of over 64 KiB, 20 ms after it had noted that. The holder's write then got `EIO`, though no other program was there.

**Found by.** The second reader of [an earlier fix](holder-refused-after-a-kill.md).

**Cause.** `fallocate` gives the file a new time. A start took that for the server's own only within 5 ms of the note, since it did not know when the server had died and let go of the locks.

**Fix.** Linux records that moment. During such a reservation a word in `traces` is the thread's robust futex, so the thread's death writes to that file and sets its time. Any time up to then is the server's own.

**Test.** `Reservation.InALargeFileIsKnownByTheTimeOfTheServersDeath`, which failed without the fix, and also shows that a later write in place is still noticed. The known issue's script now exits with 0.

**Cost.** Six more system calls for each such reservation under a lock; not measured. By reading, tmpfs sets no time for that write, so a server whose folder is there still goes by the 5 ms. The test is skipped there.

**Failed attempts.** Taking the note's time later: in 61,287 reservations on a busy machine, writing the note never made the file's time 5 ms late, so that would mend nothing.
Dropped on paper: a second note after the call. A kill takes effect as the call returns, so it would pass the script and no real kill.

**Second reader.** A tester killed the server 61 times under a holder that grew a file to 176 MB. No write failed, and the file was right. The kills were not aimed at a reservation.
In a second run the host wrote one byte in place just after the last kill, and the holder got `EIO`.
