# Three ways for a sound socket to fail

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 60 short sends to each of 200 connections never finished | A socket dropped its answered sends only when it was next used, so they filled the table of calls | `Lines::tidy` drops them at every step | `OutsideSockets.AnsweredSendsOnIdleSocketsDoNotFillTheTableOfCalls` |
| Half of all blocking `connect`s gave `EISCONN` under a timer with `SA_RESTART` | Only the system call that had waited could report the success | The first call that finds it connected does, as on Linux | `OutsideSockets.TheFirstConnectToFindItConnectedSucceeds` |
| After a resume every UDP send gave `ECONNRESET` | The new life opened no socket | The next send opens one | `test_datagrams_are_sent_after_a_resume` |

**Found by.** The review of release 0.1.0.

**Cost.** Each step looks at every open socket. That was not measured.

**Second reader.** Four rounds of 60 sends to each of 200 connections, and 600 short connections, all arrived. After a
crash and a pause, UDP worked through `sendto`, `sendmsg`, `write`, a second `connect` and a child. The restarted
`connect` was read only.
