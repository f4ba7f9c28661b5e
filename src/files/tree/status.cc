#include "files/tree/status.h"

#include <sys/stat.h>
#include <unistd.h>

namespace perdure::files {

Status made_up_status(Device device, std::string_view path, std::uint32_t mode) {
  return {.device = device, .inode = (hash64(path) >> 16) + 1, .mode = mode};
}

Result<Status> parse_status(const calls::Outcome& outcome) {
  if (outcome.numbers_size() < 7) return fail(EIO, "a file's status is cut short");
  return Status{.inode = static_cast<std::uint64_t>(outcome.numbers(0)),
                .mode = static_cast<std::uint32_t>(outcome.numbers(1)),
                .links = static_cast<std::uint64_t>(outcome.numbers(2)),
                .size = static_cast<std::uint64_t>(outcome.numbers(3)),
                .accessed = Duration(outcome.numbers(4)),
                .modified = Duration(outcome.numbers(5)),
                .changed = Duration(outcome.numbers(6))};
}

Result<> check_owner_access(const Status& status, int mode) {
  const auto allowed = static_cast<int>((status.mode & S_IRWXU) >> 6);
  if ((mode & ~allowed) != 0) return fail(EACCES);
  return {};
}

int access_needed(int flags) {
  if ((flags & O_PATH) != 0) return 0;
  const int access = flags & O_ACCMODE;
  return (access != O_WRONLY ? R_OK : 0) |
         (access != O_RDONLY || (flags & O_TRUNC) != 0 ? W_OK : 0);
}

Result<> check_existing(const Status& status, int flags) {
  if ((flags & O_PATH) != 0) {
    return (flags & O_DIRECTORY) != 0 && !S_ISDIR(status.mode) ? fail(ENOTDIR) : Result<>{};
  }
  if ((flags & O_CREAT) != 0 && (flags & O_EXCL) != 0) return fail(EEXIST);
  if (S_ISDIR(status.mode)) {
    if ((flags & O_CREAT) != 0 || (access_needed(flags) & W_OK) != 0) return fail(EISDIR);
  } else if ((flags & O_DIRECTORY) != 0) {
    return fail(ENOTDIR);
  }
  if (S_ISLNK(status.mode)) return fail(ELOOP);
  if (S_ISSOCK(status.mode)) return fail(ENXIO);
  return {};
}

SavedStatus save_status(const Status& status) {
  SavedStatus saved;
  saved.set_device(status.device);
  saved.set_inode(status.inode);
  saved.set_mode(status.mode);
  saved.set_links(status.links);
  if (status.uid) saved.set_uid(*status.uid);
  if (status.gid) saved.set_gid(*status.gid);
  saved.set_special_device(status.special_device);
  saved.set_size(status.size);
  saved.set_block_size(status.block_size);
  saved.set_accessed_ns(status.accessed.count());
  saved.set_modified_ns(status.modified.count());
  saved.set_changed_ns(status.changed.count());
  return saved;
}

Status restore_status(const SavedStatus& saved) {
  return {.device = saved.device(),
          .inode = saved.inode(),
          .mode = saved.mode(),
          .links = saved.links(),
          .uid = saved.has_uid() ? std::optional(saved.uid()) : std::nullopt,
          .gid = saved.has_gid() ? std::optional(saved.gid()) : std::nullopt,
          .special_device = saved.special_device(),
          .size = saved.size(),
          .block_size = saved.block_size(),
          .accessed = Duration(saved.accessed_ns()),
          .modified = Duration(saved.modified_ns()),
          .changed = Duration(saved.changed_ns())};
}

}  // namespace perdure::files
