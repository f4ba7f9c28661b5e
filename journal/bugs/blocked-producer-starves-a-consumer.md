# A consumer with a timeout never drained a full queue

**How it showed.** A producer had filled a queue server's disk, and waited. A consumer on the same node polled with `take(0.2)`, and got no message in 15 s.

**Found by.** A tester of the clients.

**Cause.** The server hangs up on the node's shared connection while an enqueue lacks room. The pause before the next dial grew to 2 s, and only a finished message reset it, which that enqueue prevented.
Each take had timed out before it was sent.

**Fix.** Any answer resets the pause.

**Test.** `BusyServer.AFullOneIsDialledSeldomUnlessItAnswersOtherCalls`, which failed without the fix. The tester's case now takes its 20 messages with no timeout.

**Cost.** While a write waits for room, its node dials again, and sends it again, for nearly every other call to that server. The first call after a quiet time may still wait 2 s.

**Failed attempts.** None.

**Second reader.** Six producers of 300 kB messages waited on a full disk beside a reader that polled. In 8 s it got 354 answers, against 6 before, and the node and server used 3.4 s of CPU, against 0.2 s.
Their logs did not grow. A consumer then got all 240 messages once and in order.
