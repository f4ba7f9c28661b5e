#include "servers/storage/pinned/shared/disk_marks.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "servers/storage/operations/place.h"
#include "servers/storage/pinned/shared/death.h"
#include "servers/storage/pinned/shared/numbered_attributes.h"
#include "servers/storage/pinned/shared/root_record.h"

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

/// Others keep no time of change, or make it up.
bool keeps_times_of_change(const Inode& top) {
  constexpr long zfs_magic = 0x2fc12fc1;
  constexpr std::array<long, 6> kinds{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                      F2FS_SUPER_MAGIC, NFS_SUPER_MAGIC, zfs_magic};
  struct statfs system{};
  return ::fstatfs(top.anchor(), &system) == 0 && std::ranges::count(kinds, system.f_type) > 0;
}

std::optional<DiskMarks::Raised> raise_time(const Inode& top, std::string path) {
  // This changes nothing else, and needs no right.
  if (!keeps_times_of_change(top) || ::fchownat(top.anchor(), "", -1, -1, AT_EMPTY_PATH) != 0)
    return std::nullopt;
  const Result<Status> status = top.status();
  if (!status) return std::nullopt;
  return DiskMarks::Raised{top, {std::move(path), mark_of(top), 0, to_ns(status->stx_ctime)}};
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
      const std::string other_cause =
          its_id == 0 ? "was changed after the clock had been set back"
                      : fmt::format("has lost its attribute {}*", prefix_of(its_id));
      return fail(ENODEV,
                  "{} lacks confirmed changes: it is an old snapshot, or {}. "
                  "Mount the current disk. To accept it as it is, use `perdure server rebind`",
                  top->real_path().value_or(path), other_cause);
    }
  }
  return database_.status();
}

bool DiskMarks::is_old(const std::string& path, const Inode& top) const {
  const auto last = synced_.find({path, mark_of(top)});
  if (last == synced_.end()) return false;
  const Mark& mark = last->second;
  const auto is_unchanged_since = [&] {
    return to_ns(top.status().value_or(Status{}).stx_ctime) < mark.count;
  };
  if (mark.id == 0) return is_unchanged_since();
  const auto counts = NumberedAttributes(top, prefix_of(mark.id)).list();
  if (!counts) return true;
  // A server of the whole host marks disks whose users know nothing of it, and `rsync -X` removes
  // or replaces the marks. That gives the top a later time, which a snapshot lacks.
  return latest(*counts) < mark.count && (root_.real_path() != "/" || is_unchanged_since());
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
  const auto last = synced_.find({mark.path, mark.disk});
  const bool has_attribute = last != synced_.end() && last->second.id != 0;
  if (has_attribute) mark.id = last->second.id;
  const NumberedAttributes attributes(*top, prefix_of(mark.id));
  const auto counts = attributes.list();
  const std::int64_t synced = has_attribute ? last->second.count : 0;
  if (counts) mark.count = std::max({latest(*counts) + 1, synced + 1, kernel_time_ns()});
  if (!counts || !attributes.add(mark.count))
    return has_attribute ? std::nullopt : raise_time(*top, below);
  for (const std::uint64_t earlier : *counts) attributes.try_remove(earlier);
  return Raised{*top, std::move(mark)};
}

std::optional<DiskMarks::Raised> DiskMarks::raise_root() const { return raise_time(root_, ""); }

void DiskMarks::note_synced(const Mark& mark) {
  Mark& last = synced_.try_emplace({mark.path, mark.disk}, mark).first->second;
  // A time follows a clock that is set back. An attribute is better, and is not given up for one.
  if (last.id == 0 || (mark.id != 0 && mark.count > last.count)) last = mark;
  database_.defer("REPLACE INTO disk_marks VALUES (?, ?, ?, ?)", last.path, last.disk, last.id,
                  last.count);
}

}  // namespace perdure::servers::storage
