# An upgrade or a resume dropped bytes that the host had accepted, and the status was 0

**How it showed.** A worker sent 200 kB to a busy peer, and was upgraded. The peer got 24 kB and a reset. Another sent 300 kB, was paused and resumed, and ended with 0.

**Found by.** An outside tester of the client libraries.

**Cause.** A send was answered once the host's kernel had the bytes. The end of a life resets its sockets, which drops what the peer has yet to get.

**Fix.** A stream's latest send is answered only once the peer has acknowledged it (`SIOCOUTQ`), or a later send or an orderly close follows. So an upgrade waits for it like any other write, and a resume fails it, which gives status 74.
An upgrade also passes on that a stream which is still open was cut.

**Test.** `test_a_peer_gets_what_was_sent_before_the_point`, `test_bytes_that_only_the_host_had_taken_count_as_dropped`.

**Cost.** One or two more system calls of the node for each send, and a timer of 2 to 50 ms while bytes are unacknowledged. A resume in those milliseconds gives 74 though the bytes have arrived.

**Failed attempts.** None. To answer every send that late was rejected, since a program could then have had only 512 KiB in flight.

**Second reader.** A peer that read nothing held the worker at its point without end. After 60 s the upgrade now fails and says why, and the old program carries on. The tester's case passes. That minute has no test here.

**After a close.** A power cut could still drop what the host held of a closed socket, and the resumed program ended with 0. The node now shuts such a socket down, and answers its close once the peer has acknowledged all.
`test_a_closed_sockets_bytes_count_as_dropped_until_the_peer_has_them` failed before. A resume cannot tell whether the host lived on and delivered them, so it gives 74 either way, and an upgrade waits for such a peer too.
An exit waits only 2 s, since a peer may not read until its sender has ended. A power cut after the end can drop the bytes, as on Linux. A process that runs out of sockets also leaves them to the host.
