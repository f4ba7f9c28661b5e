# The C++ client said nothing if a message could not go back

**How it showed.** By reading: a dropped `Call` falls back on an enqueue if the runtime cannot give its message back, and ignored that call's error.

**Found by.** A review of the known issues.

**Cause.** A destructor cannot return one.

**Fix.** It names the message on standard error, as a Python finalizer does.

**Test.** None. The runtime declines a give-back of a message only while it replays a log of release 0.1.0.

**Cost.** None.

**Failed attempts.** None.
