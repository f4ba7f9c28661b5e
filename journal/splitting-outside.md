# Splitting `Outside` by job

This entry was written afterwards, from commits `b964aea8` and `c7a5339f`. Neither records a measurement of speed, or another design that was built.

## Problem

`Outside` is the emulated kernel's only way to anything that it cannot compute, so every new kind of input or output adds to it. A review of release 0.2.0's code found three faults:

- It had 49 methods, and each was written three times: in the interface, in `LockedOutside`, which took the loop's lock, and in `LoggedOutside`, which mostly passed it on.
- About 20 had default bodies, such as `awaits_answer`, which returned true. So a forgotten forwarder compiled, and answered wrongly.
- The dispatcher, the call table and the diagnosis each switched on a call's target, so a new kind of call had to change them all.

Besides, `process/life` had 61 files on five subjects.

## Choice

- **Seven pure interfaces:** `Time`, `Loans`, `Host`, `Calls`, `Messages`, `Output` and `Control`. `Outside` is only a struct of references to them. A method that is not implemented no longer compiles.
- **No forwarders.** Each `Logged` class implements its interface directly, and takes the loop's lock itself. Only making the methods pure would have ended the wrong answers, but kept the three copies.
- **One `CallTarget` for each kind of target,** which starts, resumes and cancels its calls, and describes them to an operator.
- **A table of traits beside those.** A replay has no targets, so that it cannot send. What it must know of a call, such as whether it has effects, therefore cannot be a method of `CallTarget`.

The files were moved in a commit of their own, with no change of code. Nothing that is logged changed, so old logs needed no new version of the emulation.

## Result

| Lines | Before `c7a5339f` | After |
|---|--:|--:|
| `outside.h` | 217 | 32 |
| `locked_outside.h` | 122 | deleted |
| `logged_outside.h` and `.cc` | 384 | 179 |
| `dispatcher.cc` | 306 | 71 |

The code as a whole grew: the commit adds 2,363 lines and removes 1,680, in 122 files.

The cost is that no wrapper takes the lock any more. Each method must take it (`io::OnLoop`), and the compiler does not check that.
