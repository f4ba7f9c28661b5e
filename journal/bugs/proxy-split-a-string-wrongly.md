# A query string was not read as PostgreSQL reads it

**How it showed.** A `SET standard_conforming_strings` changed the rest of its own string. A `RELEASE` ran before a syntax error. Text in Shift JIS got a false syntax error.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy sends the parts one by one, checked the syntax only from the first `COMMIT`, and scanned raw bytes.

**Fix.** Any string of several parts is checked whole, and PostgreSQL has the last word on an error. A string whose rest would now be read otherwise is refused. Second bytes are masked for the scanner.

**Test.** `ProxyCrashes.ASyntaxErrorStopsAWholeString`, `ProxyCrashes.AnotherEncoding` and `Proxy.AStringMayNotChangeHowItsOwnRestIsRead`.

**Cost.** That refusal.

**Failed attempts.** None.
