#include "servers/storage/operations/rules.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/statvfs.h>

#include <cstdio>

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

Result<> may_grow(const Inode& folder) {
  TRY(may_access(folder, W_OK | X_OK));
  const Space space = TRY(space_of(folder));
  const bool no_blocks = space.f_blocks > 0 && space.f_bavail * space.f_frsize < name_reserve_bytes;
  const bool no_inodes = space.f_files > 0 && space.f_favail == 0;
  if (no_blocks || no_inodes) return fail(ENOSPC);
  return {};
}

/// To take the name out of its folder, whatever it names.
Result<> may_detach(const Place& place) {
  TRY(may_access(place.folder, W_OK | X_OK));
  const Status folder = TRY(place.folder.status());
  const Status entry = TRY(place.entry->status());
  const bool guarded = (folder.stx_mode & S_ISVTX) != 0 && !is_ours(folder) && !is_ours(entry);
  if (guarded || is_frozen(folder) || is_frozen(entry)) return fail(EPERM);
  if (!place.entry->shares_mount_with(place.folder)) return fail(EBUSY);
  return {};
}

/// A folder that changes its parent has its ".." rewritten.
Result<> may_move(const Place& from, const Place& to) {
  TRY(may_detach(from));
  if (from.entry->is_folder() && !from.folder.is(to.folder)) return may_access(*from.entry, W_OK);
  return {};
}

Result<> may_exchange(const Place& one, std::string_view its_path, const Place& other,
                      std::string_view other_path) {
  if (!one.folder.shares_mount_with(other.folder)) return fail(EXDEV);
  if (one.name == "." || other.name == ".") return fail(EBUSY);
  if (!one.entry || !other.entry) return fail(ENOENT);
  for (const Place* place : {&one, &other}) {
    if (place->wants_folder && !place->entry->is_folder()) return fail(ENOTDIR);
  }
  if (one.entry->is(*other.entry)) return {};
  if (is_within(its_path, other_path) || is_within(other_path, its_path)) return fail(EINVAL);
  TRY(may_move(one, other));
  return may_move(other, one);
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
  if (size < 0) return fail(EINVAL);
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

Result<> may_trust(const Place& place) {
  constexpr std::uint32_t common = S_ISVTX | S_IWOTH;
  const Status folder = TRY(place.folder.status());
  if ((folder.stx_mode & common) != common) return {};
  const uid_t owner = TRY(place.entry->status()).stx_uid;
  if (owner == ::geteuid() || owner == folder.stx_uid) return {};
  return fail(EACCES, "{} is another user's, in a folder that all may write to", place.name);
}

Result<> may_add(const Place& place) {
  if (place.entry) return fail(EEXIST);
  return may_grow(place.folder);
}

Result<> may_link(const Place& existing, const Place& added) {
  if (added.entry) return fail(EEXIST);
  if (added.wants_folder) return fail(ENOENT);
  const Inode& source = *existing.entry;
  if (!source.shares_mount_with(added.folder)) return fail(EXDEV);
  TRY(may_grow(added.folder));
  const Status status = TRY(source.status());
  // As fs.protected_hardlinks has it.
  const bool allowed = is_ours(status) || (source.is_file() && may_access(source, R_OK | W_OK));
  if (source.is_folder() || is_frozen(status) || !allowed) return fail(EPERM);
  if (status.stx_nlink >= ::fpathconf(source.anchor(), _PC_LINK_MAX)) return fail(EMLINK);
  return {};
}

Result<> may_remove(const Place& place, bool as_folder) {
  if (place.name == ".") return fail(as_folder ? EINVAL : EISDIR);
  if (!place.entry) return fail(ENOENT);
  const bool is_folder = place.entry->is_folder();
  if (place.wants_folder && !is_folder) return fail(ENOTDIR);
  TRY(may_detach(place));
  if (is_folder != as_folder) return fail(is_folder ? EISDIR : ENOTDIR);
  if (is_folder && !TRY(place.entry->entries(1)).empty()) return fail(ENOTEMPTY);
  return {};
}

Result<> may_rename(const Place& from, std::string_view from_path, const Place& to,
                    std::string_view to_path, unsigned flags) {
  if (flags == RENAME_EXCHANGE) return may_exchange(from, from_path, to, to_path);
  if ((flags & ~RENAME_NOREPLACE) != 0) return fail(EINVAL);
  if (!from.folder.shares_mount_with(to.folder)) return fail(EXDEV);
  if (from.name == ".") return fail(EBUSY);
  if (to.name == ".") return fail(flags != 0 ? EEXIST : EBUSY);
  if (!from.entry) return fail(ENOENT);
  if (to.entry && flags != 0) return fail(EEXIST);
  const bool is_folder = from.entry->is_folder();
  if (!is_folder && (from.wants_folder || to.wants_folder)) return fail(ENOTDIR);
  if (to.entry && to.entry->is(*from.entry)) return {};
  if (is_within(to_path, from_path)) return fail(EINVAL);
  if (is_within(from_path, to_path)) return fail(ENOTEMPTY);
  TRY(may_move(from, to));
  return to.entry ? may_remove(to, is_folder) : may_grow(to.folder);
}

}  // namespace perdure::servers::storage
