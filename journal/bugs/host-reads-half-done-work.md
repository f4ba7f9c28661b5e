# The host reads half-done work while a lock's server is down

This is open.

**How it shows.** A holder has moved money out of one file, and not yet into the other. Its storage server is killed. A program of the host takes the lock, and counts 40 of 100.

**Found by.** An outside tester of the known issues. The script is `host-reads-half-done-work-in-a-locks-gap` in `tests/known_issues`.

**Cause.** Linux ends a lock with the last descriptor that holds it, and those are the server's.

**Why it stays.** These were judged by reading, and none was built.

| Option | Verdict |
|---|---|
| A keeper process holds the descriptors until the next start | It is promised that the host's programs can take a lock while the server is down, and `test_lost_locks.py` checks that. A keeper would stop them for the whole outage, even once the holder has been killed |
| The same, for a few seconds | It only puts the wrong answer off. No process outlasts a power cut or `perdure down` either |
| Undo the holder's work | Nothing of Perdure runs in the gap, and those writes have been confirmed |
