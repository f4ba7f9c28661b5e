# Which clocks count an outage

A resume looked like a laptop waking. That fails two kinds of program. A solver reads its time limit from the wall clock, so an outage used it up. A scheduler turns a time of day into a sleep, so an outage made its job late.
No one rule suits both, and neither can choose its clock, so `run --clock` does.

| Option for `wall` | Verdict |
|---|---|
| Show `CLOCK_BOOTTIME` as `CLOCK_MONOTONIC`, and keep each wait by it | Not built. Every wait, the stub's dozing and `rdtsc` would need a second case |
| **Add the outage to running time at the resume** | Chosen. It is one line, and the log already has the result |

`paused` takes the time away off the wall clock. Locks on the host's files compare that clock with files' times, so they get the host's own.

A lease needed no change under either. Its holder takes it for lost after any resume, by the count of resumes and not by a clock. A call's timeout is kept by the node, so it still ignores an outage.
