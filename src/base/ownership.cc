#include "base/ownership.h"

#include <sys/stat.h>
#include <unistd.h>

namespace perdure {

Result<> check_root_may_write(const Path& path) {
  struct stat status{};
  if (::geteuid() != 0 || ::stat(path.c_str(), &status) != 0 || status.st_uid == 0) return {};
  return fail(EPERM,
              "{0} belongs to user {1}, who could not read what root saved; run this as that user, "
              "with `sudo -u '#{1}'`, or give the whole site to root",
              path.string(), status.st_uid);
}

}  // namespace perdure
