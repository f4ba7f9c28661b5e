#include "files/tree/mount_table.h"

#include <dirent.h>

#include "base/invariant.h"
#include "files/tree/file_system.h"
#include "files/tree/status.h"
#include "host/paths.h"

namespace perdure::files {
namespace {

std::string with_final_slash(std::string_view folder) {
  return folder == "/" ? "/" : fmt::format("{}/", folder);
}

}  // namespace

void MountTable::add(std::string path, FileSystem& system, bool is_folder) {
  INVARIANT(path == "/" || !points_.empty());
  points_.insert_or_assign(std::move(path), Point{&system, is_folder});
}

FileSystem& MountTable::system_at(std::string_view path) const {
  for (; path.starts_with('/'); path = path.substr(0, path.rfind('/'))) {
    if (const auto point = points_.find(path); point != points_.end()) return *point->second.system;
  }
  return *points_.at("/").system;
}

bool MountTable::is_above_a_point(std::string_view path) const {
  const std::string prefix = with_final_slash(path);
  const auto next = points_.upper_bound(prefix);
  return next != points_.end() && next->first.starts_with(prefix);
}

std::vector<host::Entry> MountTable::entries_in(std::string_view folder) const {
  const std::string prefix = with_final_slash(folder);
  std::vector<host::Entry> entries = system_at(folder).extra_entries(folder);
  for (auto point = points_.upper_bound(prefix);
       point != points_.end() && point->first.starts_with(prefix); ++point) {
    const std::size_t end = point->first.find('/', prefix.size());
    const std::string path = point->first.substr(0, end);
    const bool is_folder = end != std::string::npos || point->second.is_folder;
    const std::uint8_t type = is_folder ? DT_DIR : DT_REG;
    entries.push_back(
        {path.substr(prefix.size()), type, made_up_status(made_up_device, path, 0).inode});
  }
  return entries;
}

std::vector<std::string_view> MountTable::points() const {
  std::vector<std::string_view> paths;
  for (const auto& [path, point] : points_) {
    if (path != "/") paths.push_back(path);
  }
  return paths;
}

}  // namespace perdure::files
