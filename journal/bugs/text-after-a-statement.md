# A newline after a statement ruined a kit server

**How it showed.** A deferred statement that ended with a semicolon and a newline was confirmed. The server then aborted at every start.

**Found by.** An outside tester of the clients and the kit.

**Cause.** The cache of statements asserted that no text follows one, and a deferred text was logged without being compiled.

**Fix.** Blanks and comments may follow, also in an old log. Each deferred text is compiled at its first use, with its count of arguments, before anything is confirmed. One that fails on its rows cannot be caught so early. It still stops the server, and the message names a variable that leaves it out.

**Test.** `LoggedStatements` and `DeferredStatements`.

**Cost.** The first use of a text waits for a background flush.

**Failed attempts.** None.
