#include "lab/rig/sandbox.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "base/file.h"
#include "lab/rig/command.h"

namespace perdure::lab {
namespace {

Result<> unshare_and_fork(Sandbox::Network network) {
  const int own_network = network == Sandbox::Network::own ? CLONE_NEWNET : 0;
  if (::unshare(CLONE_NEWNS | CLONE_NEWPID | own_network) != 0) {
    return fail_errno("cannot make namespaces");
  }
  if (::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0) {
    return fail_errno("cannot make mounts private");
  }
  std::fflush(nullptr);
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot fork");
  if (child > 0) ::_exit(reap(child));

  // The child is the namespace's first process, so its death takes every other with it.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr) != 0) {
    return fail_errno("cannot mount /proc");
  }
  return {};
}

}  // namespace

Result<Sandbox> Sandbox::enter(Network network) {
  TRY(open_file("/dev/loop-control", O_RDWR));
  Fd host_mounts = TRY(open_file("/proc/self/ns/mnt", O_RDONLY));
  // A container may allow some of the steps and not others, so a child tries them all first.
  const pid_t trial = ::fork();
  if (trial < 0) return fail_errno("cannot fork");
  if (trial == 0) ::_exit(unshare_and_fork(network) ? 0 : 1);
  if (reap(trial) != 0) return fail(EPERM, "this user may not make namespaces");
  TRY(unshare_and_fork(network));
  return Sandbox(std::move(host_mounts));
}

}  // namespace perdure::lab
