# A caller with no key used up a part's memory or descriptors

**How it showed.** A chunked request to `/metrics` whose first line never ended grew a node by all that was sent. 4,300
idle connections took a storage server's descriptors, and programs' calls failed with `EMFILE`.

**Found by.** The review of release 0.1.0.

**Cause.** Neither the unparsed bytes of an HTTP request nor the number of unfinished handshakes had a limit.

**Fix.** The HTTP server hangs up at 32 KiB of unparsed input. A port keeps unproven callers up to an eighth of its
limit on open files, from 128 to 4,096, and closes the oldest for a new one. In 0.3.0 that could be anybody's. Now it is the oldest of the host that has the most.

**Test.** `WebServer.ItHangsUpOnALineOfAChunkedBodyThatIsTooLong` and `Links.TheOldestOfTooManySilentCallersMakesWay`.
Both failed without the fix.

**Cost.** Under a flood from its own host or from very many, a caller with the key may be closed in mid-handshake, and dials again.

**Second reader.** Nobody has tried to break it yet.
