#include "host/identity.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/file.h"
#include "base/hash.h"

namespace perdure::host {
namespace {

std::uint64_t identity_at(int folder, const char* path, bool counts_birth = true) {
  struct statx status{};
  if (::statx(folder, path, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME,
              &status) != 0) {
    return 0;
  }
  if (!counts_birth) status.stx_btime = {};
  const std::uint64_t born =
      hash64(static_cast<std::uint64_t>(status.stx_btime.tv_sec), status.stx_btime.tv_nsec);
  return hash64(static_cast<std::uint64_t>(status.stx_ino), born) | 1;
}

/// The node's own, which says nothing of what is there.
bool is_shortage(int code) { return code == EMFILE || code == ENFILE; }

/// Of `own_machine`: the bits that stand for the boot. The others stay the same through a reboot.
constexpr std::uint64_t boot_bits = 0xffff'ffff;

/// Whether its file system gives a file the same identity after a reboot.
bool keeps_identities(const Found& found) {
  struct statfs system{};
  return ::fstatfs(found.fd.get(), &system) == 0 &&
         (system.f_type == EXT4_SUPER_MAGIC || system.f_type == XFS_SUPER_MAGIC ||
          system.f_type == BTRFS_SUPER_MAGIC);
}

/// An overlay gives a folder of its image a new time of birth at the first change in it. Such a one
/// is older than the overlay's own top, and no other folder ever gets its number.
bool may_be_born_again(const Found& found) {
  struct statfs system{};
  if (::fstatfs(found.fd.get(), &system) != 0 || system.f_type != OVERLAYFS_SUPER_MAGIC)
    return false;
  constexpr unsigned wanted = STATX_BTIME;
  struct statx own{};
  if (::statx(found.fd.get(), "", AT_EMPTY_PATH, wanted, &own) != 0) return false;
  struct statx top = own;
  for (Path path = found.path;
       (top.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 && path.has_relative_path();) {
    path = path.parent_path();
    if (::statx(AT_FDCWD, path.c_str(), 0, wanted, &top) != 0) return false;
  }
  return std::pair(own.stx_btime.tv_sec, own.stx_btime.tv_nsec) <
         std::pair(top.stx_btime.tv_sec, top.stx_btime.tv_nsec);
}

bool has_identity(int folder, const char* path, std::uint64_t identity) {
  return identity_at(folder, path) == identity || identity_at(folder, path, false) == identity;
}

}  // namespace

std::uint64_t identity_of(const Found& found) {
  return identity_at(found.fd.get(), "",
                     !S_ISDIR(found.status.st_mode) || !may_be_born_again(found));
}

std::uint64_t own_machine() {
  static const std::uint64_t machine = [] {
    struct stat mounts{};
    ::stat("/proc/self/ns/mnt", &mounts);
    const auto text_of = [](const char* file) { return read_file(file).value_or(""); };
    const std::string name = text_of("/etc/machine-id") + text_of("/proc/sys/kernel/hostname");
    return (hash64(text_of("/proc/sys/kernel/random/boot_id"), mounts.st_ino) & boot_bits) |
           (hash64(name, mounts.st_ino) & ~boot_bits);
  }();
  return machine;
}

Result<std::string> find_again(std::string_view path, std::uint64_t identity, std::uint64_t machine,
                               const Bounds& bounds) {
  const Result<Found> there = look_up(path, false, bounds);
  if (!there && is_shortage(there.error().code)) return std::unexpected(there.error());
  if (there && (!there->fd || has_identity(there->fd.get(), "", identity)))
    return std::string(path);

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
  const std::uint64_t difference = machine ^ own_machine();
  if ((difference & boot_bits) == 0) return fail(ENOENT);
  if ((difference & ~boot_bits) == 0 && there && keeps_identities(*there)) return fail(ENOENT);
  return std::string(path);
}

}  // namespace perdure::host
