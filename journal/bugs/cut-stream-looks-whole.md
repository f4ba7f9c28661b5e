# A peer took a stream that was cut for a whole one

**How it showed.** After a pause or a crash in the middle of an upload, the peer read a clean end. A peer that was busy
for 40 s after the program's `close` got a clean end with 400 KB missing, and the program's status was 0.

**Found by.** The review of release 0.1.0.

**Cause.** The node closed a host socket in the same way whatever the reason, and so did Linux when the node died.

**Fix.** A host socket has `SO_LINGER` of 0 from the start, so any close is a reset. Only a new call, `network_close`, or
a `shutdown` switches that off, in its turn behind the last byte. The image waits for that call before it ends. A peer
that takes nothing for 60 s is reset, and the status becomes 74.

**Test.** `test_a_stream_that_was_cut_is_reset` and `OutsideSockets.BytesThatAPeerNeverTookFailTheProcess`.

**Cost.** One more logged call for each connection. A process whose peer has stopped reading ends after 60 s and not 30.

**Second reader.** Sent 4.6 MB to a peer that was not reading. After a `close`, `shutdown`, `exec`, `abort` or exit it
got every byte and a clean end. After a pause, crash, `down`, `kill` or `--replace` it got a reset. A program that was
paused or crashed as it waited to end lost its last bytes, and still had status 0. That and two more ways are mended.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| TCP gave up with 4 MB unsent, and `recv` gave a clean end | The host told a send of the error, and only `ECONNRESET` was passed on to a receive | Every error but `EPIPE` is | `OutsideSockets.AConnectionThatTimedOutUnderASendDoesNotLookEnded` |
| A pause cut off the tail of a closed socket, and the status was 0 | Only a stalled peer counted as dropped bytes | A resume counts too, if sends were unanswered at the close. The status is then 74, even if the host had just taken them | `OutsideSockets.BytesThatAResumeCutsOffAfterTheirCloseFailTheProcess` |
| A program closed with 996 bytes unread, and its peer took the clean end for a receipt | The node had read ahead, so the host's socket was empty | `network_close` says that input was left, and the host then resets. As on Linux, what it had yet to send is lost | `test_a_stream_that_is_closed_with_input_unread_is_reset` |
