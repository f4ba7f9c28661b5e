#include "servers/storage/shared/disk_marks.h"

#include <algorithm>

#include "servers/storage/operations/place.h"
#include "servers/storage/shared/numbered_attributes.h"
#include "servers/storage/shared/root_record.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE disk_marks (
    path TEXT, disk TEXT, id INTEGER NOT NULL, synced INTEGER NOT NULL, PRIMARY KEY (path, disk))
    WITHOUT ROWID)";

std::string prefix_of(std::uint32_t id) { return fmt::format("user.perdure.disk.{:08x}.", id); }

/// A copier may have put earlier counts back beside the current one.
std::int64_t latest(const std::set<std::uint64_t>& counts) {
  return counts.empty() ? 0 : static_cast<std::int64_t>(*counts.rbegin());
}

/// The highest folder above this file that is on its mount.
Result<Path> top_of(const Inode& file) {
  Path path = TRY(file.real_path());
  while (path.has_relative_path() && TRY(Inode::at(path.parent_path())).shares_mount_with(file))
    path = path.parent_path();
  return path;
}

}  // namespace

Result<> DiskMarks::start(std::uint32_t id, bool is_new_volume) {
  id_ = id;
  TRY(database_.declare("disk_marks", format_version, schema));
  if (is_new_volume) database_.run("DELETE FROM disk_marks");
  for (const auto& [path, disk, its_id, count] :
       database_.rows<std::string, std::string, std::uint32_t, std::int64_t>(
           "SELECT path, disk, id, synced FROM disk_marks")) {
    synced_[{path, disk}] = {path, disk, its_id, count};
    if (const auto top = Inode::at(Path(root_.alias()) / path); top && is_old(path, *top)) {
      return fail(ENODEV,
                  "{} lacks confirmed changes: it is an old snapshot, or has lost its attribute "
                  "{}*. Mount the current disk. To accept it as it is, use `perdure server rebind`",
                  top->real_path().value_or(path), prefix_of(its_id));
    }
  }
  return database_.status();
}

bool DiskMarks::is_old(const std::string& path, const Inode& top) const {
  const auto last = synced_.find({path, mark_of(top)});
  if (last == synced_.end()) return false;
  const auto counts = NumberedAttributes(top, prefix_of(last->second.id)).list();
  return !counts || latest(*counts) < last->second.count;
}

std::optional<DiskMarks::Raised> DiskMarks::raise(const Inode& file) const {
  if (file.device() == root_.device()) return std::nullopt;
  const Result<Path> path = top_of(file);
  const Result<std::string> root = root_.real_path();
  if (!path || !root || *path == *root) return std::nullopt;
  const std::string below = path->lexically_relative(*root);
  const Result<Inode> top = Inode::at(*path);
  if (is_within(below, "..") || !top || !top->is_folder()) return std::nullopt;

  Mark mark{below, mark_of(*top), id_};
  if (const auto last = synced_.find({mark.path, mark.disk}); last != synced_.end())
    mark.id = last->second.id;
  const NumberedAttributes attributes(*top, prefix_of(mark.id));
  const auto counts = attributes.list();
  if (!counts) return std::nullopt;
  mark.count = latest(*counts) + 1;
  if (!attributes.add(mark.count)) return std::nullopt;
  for (const std::uint64_t earlier : *counts) attributes.try_remove(earlier);
  return Raised{*top, std::move(mark)};
}

void DiskMarks::note_synced(const Mark& mark) {
  Mark& last = synced_.try_emplace({mark.path, mark.disk}, mark).first->second;
  last.count = std::max(last.count, mark.count);
  database_.defer("REPLACE INTO disk_marks VALUES (?, ?, ?, ?)", last.path, last.disk, last.id,
                  last.count);
}

}  // namespace perdure::servers::storage
