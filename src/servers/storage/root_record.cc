#include "servers/storage/root_record.h"

#include <algorithm>

namespace perdure::servers::storage {
namespace {

bool is_bare(const Inode& folder) {
  const auto entries = folder.entries(2);
  return entries && std::ranges::all_of(*entries, [](const FolderEntry& entry) {
           return entry.name == "lost+found";
         });
}

/// How many folders above this one are on its mount.
std::int64_t depth_in_mount(const Inode& folder) {
  std::int64_t depth = 0;
  for (Path path = folder.real_path().value_or("/"); path.has_relative_path(); ++depth) {
    path = path.parent_path();
    const auto above = Inode::at(path);
    if (!above || !above->shares_mount_with(folder)) break;
  }
  return depth;
}

}  // namespace

Result<> RootRecord::check(Objects& objects) const {
  if (!is_missing(objects)) return database_.status();
  return fail(ENODEV,
              "{} is not the folder that this server has served. Mount its disk, or put its files "
              "back. If they are gone for good, accept that with `perdure server rebind`",
              root_.real_path().value_or(configured_));
}

bool RootRecord::is_missing(Objects& objects) const {
  const auto last = database_.row<std::string, std::string, std::string, std::int64_t>(
      "SELECT home, identity, path, depth FROM root");
  if (!last) {
    // Version 3 knew its root only as the object that processes mount.
    return !configured_.empty() && is_bare(root_) &&
           std::ranges::any_of(objects.ids(), [&](ObjectId id) {
             return std::ranges::count(objects.paths_of(id), "") > 0 &&
                    objects.identity_of(id) != root_.identity();
           });
  }
  const auto& [home, identity, path, depth] = *last;
  if (identity == root_.identity() || path != configured_.native()) return false;
  // In a copy of the server's folder, files/ is new too, and the disks may be laid out otherwise.
  const bool has_moved = home != home_.identity();
  if (configured_.empty() && has_moved) return depth == 0 && is_bare(root_);
  return is_bare(root_) || (!has_moved && depth_in_mount(root_) > depth);
}

void RootRecord::save() const {
  database_.run("INSERT OR REPLACE INTO root VALUES (1, ?, ?, ?, ?)", home_.identity(),
                root_.identity(), configured_.native(), depth_in_mount(root_));
}

}  // namespace perdure::servers::storage
