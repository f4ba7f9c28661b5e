#include "host/rights.h"

#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <vector>

#include "base/invariant.h"

namespace perdure::host {
namespace {

/// The C library's setgroups changes every thread. The system call changes only this one.
bool set_thread_groups(const std::vector<gid_t>& groups) {
  return ::syscall(SYS_setgroups, groups.size(), groups.data()) == 0;
}

/// These calls report no failure, but each returns the ID that was in force before it.
bool set_thread_ids(uid_t uid, gid_t gid) {
  ::setfsgid(gid);
  ::setfsuid(uid);
  return static_cast<gid_t>(::setfsgid(-1)) == gid && static_cast<uid_t>(::setfsuid(-1)) == uid;
}

}  // namespace

Result<Hold> assume_rights(uid_t uid, gid_t gid) {
  if (::geteuid() != 0) return Hold{};

  std::vector<gid_t> groups(::getgroups(0, nullptr));
  if (::getgroups(static_cast<int>(groups.size()), groups.data()) < 0 || !set_thread_groups({})) {
    return fail_errno("cannot drop root's groups");
  }
  Hold restore([groups = std::move(groups)] {
    INVARIANT(set_thread_ids(0, ::getegid()) && set_thread_groups(groups));
  });
  if (!set_thread_ids(uid, gid)) return fail(EPERM, "cannot act as user {}, group {}", uid, gid);
  return restore;
}

}  // namespace perdure::host
