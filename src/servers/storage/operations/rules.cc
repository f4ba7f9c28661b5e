#include "servers/storage/operations/rules.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/statvfs.h>

namespace perdure::servers::storage {
namespace {

/// Far more than one new name takes, in any file system.
constexpr std::uint64_t name_reserve_bytes = 256 << 10;

using Space = struct statvfs;

Result<Space> space_of(const Inode& inode) {
  Space space{};
  TRY(checked(::fstatvfs(inode.anchor(), &space)));
  return space;
}

}  // namespace

bool is_fault(const Error& error) {
  for (const int code : {EIO, ENOSPC, EDQUOT, EROFS, ENOMEM, EMFILE, ENFILE, EUCLEAN, EBADMSG}) {
    if (error.code == code) return true;
  }
  return false;
}

std::size_t within_descriptor_limit(std::size_t files) {
  // The caches take about 3,600 in all. Below this, they leave over half to locks and connections.
  constexpr rlim_t ample = 8192;
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur >= ample) return files;
  return std::max<std::size_t>(files * limit.rlim_cur / ample, 1);
}

bool is_frozen(const Status& status) {
  return (status.stx_attributes & (STATX_ATTR_IMMUTABLE | STATX_ATTR_APPEND)) != 0;
}

bool is_ours(const Status& status) {
  const uid_t server = ::geteuid();
  return server == 0 || server == status.stx_uid;
}

Result<> owner_may(const Status& status, int how) {
  const int allowed = (status.stx_mode & S_IRWXU) >> 6;
  if ((how & ~allowed) != 0 && is_ours(status)) return fail(EACCES);
  return {};
}

bool has_plain_rights(const Inode& inode, const Status& status) {
  return is_ours(status) && !is_frozen(status) &&
         (space_of(inode).value_or(Space{}).f_flag & ST_RDONLY) == 0;
}

Result<> may_access(const Inode& inode, int how) {
  TRY(owner_may(TRY(inode.status()), how));
  return checked(::faccessat(AT_FDCWD, inode.alias().c_str(), how, AT_EACCESS));
}

Result<> may_edit_attributes(const Inode& inode) {
  if ((TRY(space_of(inode)).f_flag & ST_RDONLY) != 0) return fail(EROFS);
  const Status status = TRY(inode.status());
  if (!is_ours(status) || is_frozen(status)) return fail(EPERM);
  return {};
}

Result<> may_have_size(const Inode& file, std::int64_t size) {
  // Past this limit the write would kill the server, at each start.
  rlimit limit{};
  if (::getrlimit(RLIMIT_FSIZE, &limit) == 0 && std::cmp_greater(size, limit.rlim_cur)) {
    return fail(EFBIG);
  }
  const int writer = TRY(file.writer());
  // A seek is refused past the file system's largest size.
  if (size > INT32_MAX && ::lseek(writer, size, SEEK_SET) < 0) return fail(EFBIG);
  return {};
}

Result<> may_grow(const Inode& folder) {
  TRY(may_access(folder, W_OK | X_OK));
  const Space space = TRY(space_of(folder));
  const bool no_blocks = space.f_blocks > 0 && space.f_bavail * space.f_frsize < name_reserve_bytes;
  const bool no_inodes = space.f_files > 0 && space.f_favail == 0;
  if (no_blocks || no_inodes) return fail(ENOSPC);
  return {};
}

Result<bool> has_entries(const Inode& folder) { return !TRY(folder.entries(1)).empty(); }

std::int64_t links_max(const Inode& file) { return ::fpathconf(file.anchor(), _PC_LINK_MAX); }

}  // namespace perdure::servers::storage
