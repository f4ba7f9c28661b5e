# A dead child's renewal kept its lease

**How it showed.** A parent waited for a job on a queue's handle. Its child renewed a lease of 3 s on that handle, and was killed. The lease was still held 40 s later. No release had this fault.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** The renewal stood behind the parent's take, and the node sent [notices](../notices-of-renewals.md) of it for as long as the parent lived.

**Fix.** The notices stop when the renewal's maker has gone, also in a later life.

**Test.** The script `dead-childs-renewal-keeps-its-lease`.

**Cost.** None known.

**Failed attempts.** None.
