# A pause of a virtual machine was taken for a stub that computes

**Seen.** On Debian 12's kernel in QEMU, on a busy host, stubs were lost for using too much CPU time. A process is then resumed, but a node
that loses its trial stub does not start.

**Cause.** A stub gets 100 ms of CPU time to answer. Debian builds Linux 6.1 without `CONFIG_PARAVIRT_TIME_ACCOUNTING`, so the time for which a virtual CPU stands still is charged to the thread that was on it.

**Fix.** A pause shows as one leap, and real computing shows at every look. So each look, 10 ms after the last, counts for 20 ms at most. A larger allowance would
let a corrupted stub hold up its node for longer.

The cause is inferred from that setting and the code. A unit test shows it, but pausing QEMU on purpose lost no stub in 68 tests without the fix.
