# Trapping `cpuid` and `rdtsc` without paying at every switch

## The problem

Both instructions must be trapped, or a replay could differ. Linux then flips a control register and an MSR
at each switch to or from the program, and in a virtual machine each flip exits to the hypervisor. On one
CPU a bare trip took 4.6 µs, 14.5 with the `rdtsc` trap, 21 with the `cpuid` trap and 30 to 34 with both
([method](stub.md)). Yet most programs run neither after their first millisecond.

## Options

1. **Turn the traps off after start-up.** A late `cpuid` or `rdtsc` would then park the process at its next
   resume. A right answer comes first.
2. **Trap them in the node too**, so that a switch between the two flips nothing. Every other switch of the
   node would flip instead, and its own clock reads would fault.
3. **Patch the instructions** into ones that always trap. It works for all code from files. But one wrong
   guess of the disassembler corrupts a program, and one that checks its own code would notice.
4. **Bar the pages that may hold them** while a trap is off, and turn it on when one is reached. A wrong guess
   mostly costs only time, and the program can see nothing.

Only 4 was built.

## Finding the pages

A search for the bytes is not enough, since `0f 31` is also the end of one common instruction and the start
of another. Pages of Debian 12's code:

| File | Pages of code | With the bytes of `cpuid` | Of `rdtsc` | With a real `cpuid` | A real `rdtsc` |
|---|--:|--:|--:|--:|--:|
| `libc.so.6` | 341 | 0 | 22 | 0 | 2 |
| `libstdc++.so.6` | 256 | 2 | 20 | 1 | 0 |
| `ld.so` | 37 | 3 | 7 | 3 | 4 |
| `python3.11` | 687 | 1 | 30 | 0 | 0 |

So each find is decoded with Zydis from the start of its function, which `.eh_frame_hdr` gives. One that
cannot be decoded counts as real. A node surveys each file once.

## What is left

glibc's `pthread_mutex_lock` has an `rdtsc` for adaptive mutexes, so a program that locks mutexes keeps that
trap on, and pays 10 µs a trip. Python does. `__tls_get_addr` shares a page with `cpuid` in the same way.
Patching would end that. Programs that generate code, and parallel ones, keep both traps on.

The first version [forgot its barred pages](bugs/early-kernel.md) when another feature gave advice about them.
