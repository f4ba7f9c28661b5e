# A take outlasted its timeout while its server was down

**How it showed.** `take(timeout=1)` did not end until the queue's server was back.

**Found by.** The review of release 0.1.0.

**Cause.** At its timeout a take is cancelled, and only the server can say whether the cancel came in time.

**Fix.** The program gets `ECANCELED` if the cancel has no answer for a second. The node keeps the call. If it turns out to have got a
message, the node releases that, and the delivery is not counted. Programs that were built earlier get this too.

**Test.** `tests/e2e/test_take_timeouts.py`.

**Cost.** Such a take ends a second late. Each keeps a place in the table of calls until the server is back, so after 1,024 the next one waits as before.

**Failed attempts.** None.

**Second reader.** Two workers took 900 messages with timeouts of 1 to 100 ms, through 19 faults: a frozen or killed server, a
killed node and a pause. Each message came once, as a first delivery. Takes that timed out at a frozen server left the order as it
was. With a limit of one delivery, the message was waiting again after an exit, a close or a `kill`. A paused process keeps such a
message, and still had it after 45 s.

**The limit** [was lifted later](many-takes-stopped-timing-out.md). Always to wait with a read first, as `dequeue` does, doubles each take's calls and wakes every waiting worker for each message.
To drop a take that has not left its node would leave a gap in its handle's numbers, and a replay cannot know whether it had left.
