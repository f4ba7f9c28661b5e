#include "site/etcd/own_mount.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <tuple>

#include "base/fd.h"

namespace perdure::site {
namespace {

constexpr int exit_status_max = 255;

int clone_tree() {
  return ::open_tree(AT_FDCWD, ".", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE);
}

/// The child shares this process's descriptors. Its namespaces end with it, so they keep no other
/// disk mounted.
int clone_tree_in_child() {
  const auto child = static_cast<pid_t>(
      ::syscall(SYS_clone, CLONE_FILES | CLONE_NEWUSER | CLONE_NEWNS, 0, 0, 0, 0));
  if (child < 0) return -1;
  if (child == 0) ::syscall(SYS_exit, std::min<unsigned>(clone_tree(), exit_status_max));
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(child, &status, __WALL)) < 0 || !WIFEXITED(status)) return -1;
  return WEXITSTATUS(status) == exit_status_max ? -1 : WEXITSTATUS(status);
}

}  // namespace

void detach_working_folder() {
  const int own = clone_tree();
  const Fd tree(own >= 0 ? own : clone_tree_in_child());
  if (tree) std::ignore = ::fchdir(tree.get());
}

}  // namespace perdure::site
