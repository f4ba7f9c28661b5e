#!/usr/bin/python3
"""One node of four comes back with other vector registers, and another is then killed. Right: its
jobs go to the nodes that can run them, and none is parked. CONTROL=1 keeps the CPUs alike."""

from known_case import CONTROL, build, kill, launch, need, perdure, start, state, until, verdict

OTHER_CPU = r"""
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
static void answer(int number, siginfo_t* info, void* context) {
  greg_t* r = ((ucontext_t*)context)->uc_mcontext.gregs;
  if (*(unsigned short*)r[REG_RIP] != 0xa20f) { signal(number, SIG_DFL); return; }
  unsigned leaf = r[REG_RAX], set = r[REG_RCX], a, b, c, d;
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
  __cpuid_count(leaf, set, a, b, c, d);
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
  if (leaf == 0xd && set == 2) b += 64;
  r[REG_RAX] = a, r[REG_RBX] = b, r[REG_RCX] = c, r[REG_RDX] = d, r[REG_RIP] += 2;
}
__attribute__((constructor)) static void begin(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = answer, .sa_flags = SA_SIGINFO}, 0);
  syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
}
"""
NAMES = [f"job-{number}" for number in range(24)]
perdure("up", "--nodes", 4)
perdure("down", "--only", "node-3")
[library] = build(OTHER_CPU, "-shared", "-fPIC", "-w")
under = [] if CONTROL else ["env", "LD_PRELOAD=" + library]
need(launch("up", "--only", "node-3", under=under).wait() == 0, "node-3 did not start")
for name in NAMES:
    start(name, ["sleep", "1000"])
    perdure("checkpoint", name)
kill("node-0")
until(lambda: all(state(name).get("state") in ("running", "parked") for name in NAMES))
parked = [name for name in NAMES if state(name).get("state") == "parked"]
verdict(not parked, f"{len(parked)} of {len(NAMES)} jobs are parked")
