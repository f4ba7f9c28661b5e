# Once a new release was installed, commands failed against servers that had not been restarted

**How it showed.** Against servers of release 0.1.0, `queue dequeue`, `queue length` and `ledger entries` gave "this handle has no operation". A loop that drained a queue took that for an empty one.

**Found by.** A reader of the migrations.

**Cause.** They use operations that are new, and had no way without them.

**Fix.** `dequeue` takes with no term, `length` asks for the two old counts, and `entries` says that it lists no opening balances. Any other command says that the server must be restarted first.

**Test.** Only the finder's script, which needs release 0.1.0 installed. It failed before and passes now.

**Cost.** On such a server, a `dequeue` that is killed outright keeps its message, as in that release.

**Failed attempts.** None.

**Second reader.** Ran some twenty commands against servers of 0.1.0, with nodes of either release. Each worked, or said that the server must be restarted. A `dequeue` whose output failed left its message waiting.
