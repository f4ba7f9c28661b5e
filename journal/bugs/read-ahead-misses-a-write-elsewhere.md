# A program did not read its own write, made through another server

**How it showed.** Two storage servers shared one folder of the host. A program read a file in order through one, wrote to it through the other, and then read the old bytes.

**Found by.** Reading. No release had it.

**Cause.** A write dropped what was read ahead only if it was to the same object of the same server.

**Fix.** A write through any other server drops it too. So a copy from one server to another gets no read-ahead.

**Test.** `ReadAhead.SoDoesAWriteThroughAnotherServerOfTheSameFolder`.
