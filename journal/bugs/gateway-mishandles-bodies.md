# A gateway mishandled chunked, slow and odd requests

**How it showed.** Small chunked batches got 429 at 32 in flight. A slow sender was reset before it could read its 413 or 401. A client that paused for 40 s in a download was reset. A trailer's `Idempotency-Key` passed for the header. JSON ended at a zero byte, and an address that ended in `?` got 400.

**Found by.** Two testers of release 0.4.0.

**Cause.** A chunked body reserved its route's largest size. A refused body was drained for 2 s in all. Accepted sockets inherit the listener's `TCP_USER_TIMEOUT`, which also runs while the peer's window is closed. Beast adds trailers to the header's fields.

**Fix.** Chunks count as they arrive. A refused body is drained while it keeps coming, for up to 90 s. The limit on silence is cleared, since a session has its own deadline. The header of a chunked request is copied before its body is read.

**Test.** `test_a_chunked_body_counts_for_what_has_arrived`, `test_a_trailer_is_no_header_and_a_zero_byte_ends_no_json`, and the scripts `slow-sender-never-sees-its-refusal` and `slow-download-is-reset`.

**Cost.** A refused caller that neither sends nor hangs up keeps its connection for 10 s, and not 2 s. It is among the first to be closed at the limit.
