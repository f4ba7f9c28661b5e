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

At first the demo never finished on Debian's 6.1.0-61. On a busy host, `/proc/PID/task/*/schedstat` showed each emulated CPU waiting 4 s for every second that it ran, and `up` ran out of time.
`renice` did not help, since Linux shares CPUs among sessions, and each part of the host's other sites is one. A session of its own, with -15 in `/proc/self/autogroup`, did.

These then ran on four cores. A command takes about 1 s there, and a new site of four nodes 17 to 53 s.

| What | Outcome |
|---|---|
| The demo | Passed twice, in about 150 s. The planners outrun its commands, so only one run's crash came mid-plan |
| Pre-emption of C++, Python, Java and Go; `test_other_hosts.py` | All 8 passed. An earlier failure of C++, on a starved guest, did not recur, and its cause is not known |
| Tests of address spaces and memory | All 34 passed, four times, with QEMU paused for 200 ms in every 500 |
| 13 crash tests of memory, paging, replay, payments, failover, `--parallel` and the planner | Passed |
| `test_no_small_program_diverges_in_replay`, two of its three cases | **Failed:** after the crashes, the program did not end within 120 s. It has 8 or 14 rounds, and with no crash one took over 100 s. The third case was stopped |
| `test_each_transfer_happens_once_whichever_parts_are_killed` | **Failed twice.** First [`up` gave up](bugs/up-misses-slow-nodes.md). With that fixed it came through its five crashes, but the last 550 or more payments of a process did not end within 120 s. The first 400 had taken about 190 s |

No run gave a wrong answer, but the failed ones never reached their last checks. They need a run on this kernel without emulation.
Earlier runs also [lost stubs to pauses](bugs/paused-machine-loses-a-stub.md).
