# Older kernels, and CPUs with no `cpuid` faulting

**Problem.** Perdure is built for Debian 12, and refused Debian 12's kernel, Ubuntu 24.04's, and most virtual machines on AMD.
It needed four things that those lack. Each is now tried when a node starts, and has a stand-in.

## Written pages, before Linux 6.7

| Option | Verdict |
|---|---|
| Synchronous write protection | Not built. Each first write to a page would wait for a thread of the node |
| Soft-dirty bits | Not built. Reading and clearing them is not atomic, so the program stops anyway, and the kernel that runs the tests lacks them. They would spare most of the hashing |
| **Hash every page while the program is stopped** | Chosen. It asks nothing of the kernel, so every test machine can run it |

Hashing while the program runs looked free, and is wrong: a page that changes after its hash, is copied, and changes back would never be stored again.
A page that is brought in on demand would have no hash, and be stored again after each resume, so such a host restores everything at once.

## `cpuid`

Left alone, it shows `rdseed`, so `std::random_device` would park a program at its first replay.

| Option | Verdict |
|---|---|
| Single-step through the pages that may hold one | Exact, but `__tls_get_addr` shares a page with one |
| Patch those that the unwinding table proves | Go programs have no such table |
| **Patch those that decoding lands on, amid 256 bytes of ordinary instructions** | Chosen |

Of 3,957 finds of its bytes in 3,043 programs and libraries from Debian, conda-forge and others, the rule takes 1,854, and `objdump` agrees with each.
It leaves 15 that `objdump` would take. Eight are in four copies of OpenSSL and two in OpenBLAS, and were not examined. Three are Free Pascal's, which pads its code with zeros, and two are in a small library of Abseil.
The first rule wanted `eax` written just before, and missed the first `cpuid` of `random_device`, where it is the result of a call.

HotSpot runs `cpuid` in generated code, with no system call in between, so it sees the real CPU. An image that starts on such a host therefore
notes that CPU's extra features, and is refused where one is missing.

## Word of a death, before Linux 6.11

Reaping a stub at once would make the listener speak, but its process ID could then be reused while the node still writes to it. So the node polls a pidfd too.

## The price

One machine with Linux 7.3 ran a site of one node with every feature, and then with none, under `tests/guest/lesser_host.json`. It had eight cores to itself, beside other load.

| Three runs | With all | With none |
|---|--:|--:|
| A checkpoint's pause, idle Python, ms | 0.2 | 2.6 to 3.2 |
| The same with a heap of 1 GiB | 0.3 | 503 to 613 |
| A system call of `dd`, µs | 18 to 19 | 104 to 126 |
| `python3 -c pass`, s | 0.12 to 0.14 | 0.17 to 0.22 |

Most of a system call's is probably [the wake on another CPU](stub.md), which Linux 6.6 avoids. The parts were not timed apart.

## In QEMU

QEMU 7.2 faults on the stub's `iretq` while SMAP is on, so `tools/on-debian-kernel` turns that off. Linux 6.8 is not in Debian, and was not run.

These ran on Debian's 6.1.0-61, while the machine's 32 cores had a load of 70 to 230. The emulated ones got a fraction of a core each.

| What | Outcome |
|---|---|
| `doctor`; a Python program through a crash of a one-node site | Passed |
| Pre-emption of C++ through three crashes | Passed twice, and failed once at the highest load. That run's cause was lost |
| The tests of address spaces | 25 of 26 passed. One lost its stub for taking over 100 ms of CPU time, and had passed before |
| A move between hosts | Stopped twice before its end |
| The demo, on four nodes | Never finished: `status` timed out twice, and a third run was stopped after it had queued its jobs. In another start, a node lost its trial stub in the same way and exited |
