# Restores fail while the lab collects its data

**How it showed.** In a `site-restart` of 300 nodes on overloaded hosts (`85bd63b6`, seed 9322), nodes logged 67,987 times
"cannot be restored: cannot open /proc/1/fd/6/165: No such file or directory", each with its own machine's number at the end.

**Cause.** It is no fault of the runtime. The path is the machine's `trace_socket`, which the lab names through a descriptor to keep it short.
After its last power cut the lab stops the recorder, which removes the sockets, and starts the nodes again to read the journals.
In a good run the processes have drained by then. Here none had, so the nodes tried to restore all 4,000.

Every warning is from the last 21 s of the logs, after that last start. There is none in the 98 s from the measured restart up to then.
The lab of 0.2.0 removes its sockets too.

**Effect.** The restore fails before a host process is made, so it runs nothing and writes nothing. The node tries again, and would in the end park
the process until it is resumed. The run's violations have other causes.

**Fix.** None: the lab needs the refusal. A process that ran then would add to its journal unrecorded, and the checker would report P1.
The recorder now says so, and `LeavesNoSocketForALifeToBeginWithOnceItHasStopped` fails if it leaves the sockets.

**Wrong guess.** That one owner unlinked a pinned file after another had made it anew. The numbers in the path, and the warnings' times, rule that out.
