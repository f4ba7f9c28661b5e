# `touch` on a mount gave a time out of order with the program's writes

**How it showed.** A write and then a `touch` of another file left the first file newer, in over half of 200 rounds. The other order was wrong in about a tenth. There was no fault, and release 0.1.0 does the same.

**Found by.** A tester of the clients.

**Cause.** The time came from the node's clock, before the call had waited for earlier writes. Those get the time of the server's file system.

**Fix.** When both times are set to the present, the server reads its file system's clock, and logs that time.

**Test.** `Storage.ATouchTakesItsTimeFromTheClockOfTheWrites`, which failed without the fix. The finder's script finds no round wrong.

**Cost.** A nameless file for each `touch`. The caller's time still serves if the root cannot take one.

**Later.** Release 0.3.0 left out `touch -m` and `-a`, which a reading of the known limits found. They now take the server's time too: `test_one_time_that_is_set_to_the_present_is_in_order_with_writes`.

**Failed attempts.** None.

**Second reader.** A tester touched files, folders and links, also through power cuts. In 600 rounds no time was out of order.
In 44 a second `touch` left the time as it was, which the host's Linux, with fine-grained times, never did.
