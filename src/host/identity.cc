#include "host/identity.h"

#include <fcntl.h>

#include "base/file.h"
#include "base/hash.h"

namespace perdure::host {
namespace {

std::uint64_t identity_at(int folder, const char* path) {
  struct statx status{};
  if (::statx(folder, path, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME,
              &status) != 0) {
    return 0;
  }
  const std::uint64_t born =
      hash64(static_cast<std::uint64_t>(status.stx_btime.tv_sec), status.stx_btime.tv_nsec);
  return hash64(static_cast<std::uint64_t>(status.stx_ino), born) | 1;
}

/// The node's own, which says nothing of what is there.
bool is_shortage(int code) { return code == EMFILE || code == ENFILE; }

}  // namespace

std::uint64_t identity_of(const Found& found) { return identity_at(found.fd.get(), ""); }

std::uint64_t own_machine() {
  static const std::uint64_t machine = [] {
    struct stat mounts{};
    ::stat("/proc/self/ns/mnt", &mounts);
    return hash64(read_file("/proc/sys/kernel/random/boot_id").value_or(""), mounts.st_ino);
  }();
  return machine;
}

Result<std::string> find_again(std::string_view path, std::uint64_t identity, std::uint64_t machine,
                               const Bounds& bounds) {
  const Result<Found> there = look_up(path, false, bounds);
  if (!there && is_shortage(there.error().code)) return std::unexpected(there.error());
  if (there && (!there->fd || identity_of(*there) == identity)) return std::string(path);

  const Path parent = Path(path).parent_path();
  const Result<Found> folder = look_up(parent.native(), true, bounds);
  if (!folder && is_shortage(folder.error().code)) return std::unexpected(folder.error());
  if (folder && folder->fd && !bounds.hides(*folder)) {
    std::error_code error;
    for (std::filesystem::directory_iterator next(folder->path, error), end; next != end;
         next.increment(error)) {
      if (identity_at(AT_FDCWD, next->path().c_str()) == identity) return next->path().string();
    }
    if (is_shortage(error.value())) return fail(error.value());
  }
  if (machine == own_machine()) return fail(ENOENT);
  return std::string(path);
}

}  // namespace perdure::host
