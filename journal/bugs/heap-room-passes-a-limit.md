# The heap grew past a lowered `RLIMIT_DATA`

After 64 raises of `brk`, up to 4 MiB stay mapped past the heap's end, and the stub raises it within that room without asking. So a limit that was lowered afterwards did not hold.
The room also counted against a limit that was set before, and a mapping that Linux allows got `ENOMEM`.

An address space with `RLIMIT_DATA` or `RLIMIT_AS` set now has no such room. Test: `tests/kernel/programs/limits.c`.
