# How a program is trapped

**Problem.** Every system call crosses from the program to the node and back, and the budget for a
whole server call is 150 µs of CPU. A node also starts hundreds of processes at once, from threads.

## Choices

- **The channel is a `SOCK_SEQPACKET` pair.** One descriptor in the node carries wake-ups, the files
  to map, and the stub's death. Two eventfds and a pidfd would take three, and pass no files. Only
  this one was built.
- **The signal stack is shared with the node.** Linux has already put the XSAVE area there, so the
  common path copies 160 bytes of registers and no vector state.
- **The map lives in the node, and host calls are queued.** Asking the host would make `mmap`'s
  answer depend on the machine, and cost a second round trip.
- **A pipe with `F_SETSIG` kills stubs when the node dies.** `PR_SET_PDEATHSIG` fires when the
  spawning *thread* ends, and restores run on workers.
- **The node answers `cpuid`.** It costs a round trip each at start-up only, and keeps the table and
  all decoding out of the stub.

## Figures

A 32-core AMD EPYC virtual machine with Linux 7.3, shared with other work. A throw-away driver ran
a two-instruction loop of system calls 20,000 times. One run each, so take them as guides.

| Round trip, median | Both on one core | Free to use idle cores |
|---|---|---|
| No trap on `cpuid` or `rdtsc` | 11.5 µs | 62 µs |
| `rdtsc` trapped | 22 µs | 65 µs |
| `cpuid` trapped | 29 µs | 69 µs |
| Both, as shipped | 38 µs | 73 µs |

Starting an empty address space takes 270 to 390 µs, and reading 64 bytes of one 1.3 µs. A thousand
idle ones raised `/proc/meminfo`'s page tables, stacks, slab, per-CPU and shared memory by about
85 to 105 KiB each.

**The wrong guess** was that the channel would be the cost. On one core, two thirds of it is the two
traps: Linux flips a control register and an MSR at each switch to or from a stub, which probably
exits to the hypervisor. Across cores, most of it is there without them, presumably in waking an
idle virtual CPU. Both traps are needed for a right replay, so they stay.

Not tried: setting `cpuid` faulting on the node's own thread, which saves the flip only when it
switches straight to a stub and adds one everywhere else; and answering clock reads inside the stub
from readings that the node has handed over. Until then, the lever is fewer traps for each call.
