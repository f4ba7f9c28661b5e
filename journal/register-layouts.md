# Resuming on a CPU with another register layout

**The problem.** An image resumed only where XSAVE had exactly the layout of the CPU that it started on. Intel and AMD put the AVX-512 registers at different offsets, and
generations differ in MPX, protection keys and AMX, although Perdure hides all of those from `cpuid`. So 25 of the 35 tests of stored sites skipped on a Xeon, and 5 on an EPYC.
Old data was hardly tested, and a site could not move to new machines.

The layout shows in three places: the threads' saved registers, the signal frames on their stacks, and the program's own `xsave`. The last is in nearly every dynamic program.
glibc's lazy binding saves the AVX-512 registers whatever `cpuid` says, into a buffer that it sized at its start. AMD's area has 2,432 bytes, and Intel's instruction writes 2,688, over the return address.

## Options

| Option | Verdict |
|---|---|
| Store the tests' sites once for each layout | It needs a machine of each kind at every release, and helps no user |
| Convert the saved registers once, at the restore | It leaves signal frames, which cannot be found on a stack, and glibc's overflow |
| Tell new programs the largest size of any CPU | It does nothing for stored images, and an area that one CPU saved could still be loaded by another |
| Keep the first CPU's layout for good, and emulate it elsewhere | Chosen |

## The design

`VectorArea` converts whenever the node reads or sets the registers, so checkpoints and signal frames always have the first CPU's layout, and no format changes.
On another layout, `xsave`, `xsaveopt`, `xrstor` and `xgetbv` are patched to fault by the scan that patches `cpuid`, and the node performs them. A machine with the program's own layout does none of this.

A program can still use AVX-512 without asking, if it was built with `-march=native`. That works where both CPUs have it. Otherwise the process is refused by name, as soon as such registers hold data
or one of their instructions raises `SIGILL`. The signal is never delivered, since the program's own CPU would not have raised it.

## Costs and limits

On another layout, each restore reads all of the program's code, and each symbol that is bound lazily costs two stops. Neither has been timed.
Code that stays writable is not patched, so an `xsave` that a JIT compiler generates sees the real layout.

## How it was tested

Only on an AMD EPYC with AVX-512. Three sites that 0.3.0 and 0.3.1 stored on a Xeon resume there, Python and the shell included.
`OtherCpuTest` runs programs under the documented layouts of Haswell, Skylake, Sapphire Rapids, Zen 3 and Zen 4. No Intel machine, and none without AVX-512, has run the new code.

## Second reader

A program was started under a falsified layout, and resumed under the true one. Four threads in two processes kept values in AVX-512 registers across their own `xsave` and `xrstor`, signal handlers that overwrote them, and four crashes.
It also forked, ran `execve` and bound symbols lazily. No value was wrong, with or without `--parallel`. The two altered tests ask for the new rule, and a CPU that moves the AVX registers is still refused.
[One fault](bugs/other-cpu.md) was found and fixed.
