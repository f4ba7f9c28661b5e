#include "servers/storage/pinned/shared/host_waiters.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace perdure::servers::storage {

// A waiter's line is like "1: -> POSIX ADVISORY WRITE 4321 fd:01:1234 0 EOF".
HostWaiters::HostWaiters() {
  std::ifstream list("/proc/locks");
  for (std::string line; std::getline(list, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream fields(line);
    std::string skipped;
    std::string arrow;
    std::string kind;
    std::string type;
    unsigned major = 0;
    unsigned minor = 0;
    Waiter waiter;
    fields >> skipped >> arrow >> kind >> skipped >> type >> skipped >> std::hex >> major >>
        minor >> std::dec >> waiter.inode >> waiter.range.start;
    if (!fields || arrow != "->") continue;
    if (std::uint64_t last = 0; fields >> last) waiter.range.end = last + 1;
    waiter.device = makedev(major, minor);
    waiter.whole_file = kind == "FLOCK";
    waiter.range.type = type == "READ" ? F_RDLCK : F_WRLCK;
    waiters_.push_back(waiter);
  }
}

bool HostWaiters::wait_for(const Fd& file, bool whole_file, const LockRange& held) const {
  struct stat status{};
  if (waiters_.empty() || ::fstat(file.get(), &status) != 0) return false;
  return std::ranges::any_of(waiters_, [&](const Waiter& waiter) {
    return waiter.device == status.st_dev && waiter.inode == status.st_ino &&
           waiter.whole_file == whole_file && waiter.range.excludes(held);
  });
}

}  // namespace perdure::servers::storage
