#include "servers/storage/pinned/shared/disk_marks.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "servers/storage/files/tree.h"
#include "servers/storage/operations/place.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/shared/death.h"
#include "servers/storage/pinned/shared/numbered_attributes.h"
#include "servers/storage/pinned/shared/root_record.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 2;
constexpr const char* schema = R"(
  CREATE TABLE disk_marks (
    path TEXT, disk TEXT, id INTEGER NOT NULL, synced INTEGER NOT NULL, PRIMARY KEY (path, disk))
    WITHOUT ROWID)";
/// `is_inner` is a Kind.
constexpr const char* to_version_2 = R"(
  ALTER TABLE disk_marks RENAME TO old_disk_marks;
  CREATE TABLE disk_marks (
    path TEXT, disk TEXT, is_inner INTEGER, id INTEGER NOT NULL, synced INTEGER NOT NULL,
    binds INTEGER NOT NULL, holder TEXT NOT NULL, identity TEXT NOT NULL, changed INTEGER NOT NULL,
    PRIMARY KEY (path, disk, is_inner)) WITHOUT ROWID;
  INSERT INTO disk_marks SELECT path, disk, 0, id, synced, 0, '', '', 0 FROM old_disk_marks;
  DROP TABLE old_disk_marks)";

using Mark = DiskMarks::Mark;
using Raised = DiskMarks::Raised;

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

std::int64_t changed_ns(const Inode& inode) {
  return to_ns(inode.status().value_or(Status{}).stx_ctime);
}

bool is_mount_top(const Inode& folder) {
  return (folder.first_status().stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

bool is_in_file(const Mark& mark) { return mark.holder.starts_with(kept_links_folder); }

/// The count on a folder or in a file.
Result<std::int64_t> count_of(const Inode& holder, std::uint32_t id) {
  if (holder.is_folder()) return latest(TRY(NumberedAttributes(holder, prefix_of(id)).list()));
  std::int64_t count = 0;
  TRY(holder.peek(0, sizeof count)).copy(reinterpret_cast<char*>(&count), sizeof count);
  return count;
}

// Each of these is given the last mark that was synced, and gives the next.

std::optional<Raised> raise_attribute(const Inode& folder, Mark mark) {
  const NumberedAttributes attributes(folder, prefix_of(mark.id));
  const auto counts = attributes.list();
  if (!counts) return std::nullopt;
  mark.count = std::max({latest(*counts) + 1, mark.count + 1, kernel_time_ns()});
  if (!attributes.add(mark.count)) return std::nullopt;
  for (const std::uint64_t earlier : *counts) attributes.try_remove(earlier);
  return Raised{folder, std::move(mark)};
}

Result<Raised> raise_file(const Inode& top, Mark mark) {
  if (::mkdirat(top.anchor(), kept_links_folder, S_IRWXU) == 0) TRY(top.sync());
  const Inode folder = TRY(top.child(kept_links_folder));
  const std::string name = fmt::format("count-{:08x}", mark.id);
  if (Fd(::openat(folder.anchor(), name.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600)))
    TRY(folder.sync());
  const Inode file = TRY(folder.child(name));
  if (!file.is_file() || file.first_status().stx_nlink != 1) return fail(EINVAL);
  mark.holder = Path(kept_links_folder) / name;
  mark.count = std::max({TRY(count_of(file, mark.id)) + 1, mark.count + 1, kernel_time_ns()});
  TRY(write_at(TRY(file.writer()), 0,
               {reinterpret_cast<const char*>(&mark.count), sizeof mark.count}));
  return Raised{file, std::move(mark)};
}

std::optional<Raised> raise_time(const Inode& top, Mark mark) {
  // This changes nothing else, and needs no right.
  if (!keeps_times_of_change(top) || ::fchownat(top.anchor(), "", -1, -1, AT_EMPTY_PATH) != 0)
    return std::nullopt;
  mark.id = 0;
  mark.count = changed_ns(top);
  return Raised{top, std::move(mark)};
}

std::optional<Raised> take_witness(Mark mark, const Inode& top, const Inode& file) {
  // Whatever takes the file from this path comes after this time.
  mark.count = mark.changed_ns = changed_ns(file);
  const Result<std::string> path = file.real_path();
  const Result<std::string> top_path = top.real_path();
  if (!keeps_times_of_change(top) || !path || !top_path || file.is(top)) return std::nullopt;
  // Taking a bind mount away changes no folder's time.
  if (!file.shares_mount_with(top)) return std::nullopt;
  mark.id = 0;
  mark.holder = Path(*path).lexically_relative(*top_path);
  mark.identity = file.identity();
  return Raised{file, std::move(mark)};
}

}  // namespace

DiskMarks::Key DiskMarks::key_of(const Mark& mark) {
  const Kind below_top = mark.id == 0 ? Kind::witness : Kind::inner;
  return {mark.path, mark.disk, mark.holder.empty() ? Kind::top : below_top};
}

const Mark* DiskMarks::find(const std::string& path, const Inode& top, Kind kind) const {
  const auto found = synced_.find({path, mark_of(top), kind});
  return found == synced_.end() ? nullptr : &found->second;
}

Result<> DiskMarks::start(std::uint32_t id, bool is_new_volume) {
  id_ = id;
  TRY(database_.declare("disk_marks", format_version, schema, {to_version_2}));
  if (is_new_volume) database_.run("DELETE FROM disk_marks");
  std::set<std::string> paths;
  for (const auto& [path, disk, its_id, count, binds, holder, identity, changed] :
       database_.rows<std::string, std::string, std::uint32_t, std::int64_t, int, std::string,
                      std::string, std::int64_t>(
           "SELECT path, disk, id, synced, binds, holder, identity, changed FROM disk_marks")) {
    const Mark mark{path, disk, its_id, count, binds != 0, holder, identity, changed};
    synced_[key_of(mark)] = mark;
    paths.insert(path);
  }
  for (const std::string& path : paths) {
    // MountPoints waits for a disk that is not mounted.
    const Result<Inode> top = Inode::at(Path(root_.alias()) / path);
    if (!top && path.empty()) return std::unexpected(top.error());
    if (!top || (!path.empty() && !is_mount_top(*top))) continue;
    if (is_old(path, *top)) {
      return fail(ENODEV,
                  "{} lacks confirmed changes: it is an old snapshot or another disk, has lost its "
                  "marks (the attributes user.perdure.disk.*, or the folder {}), or was changed "
                  "after the clock had been set back. Mount the current disk. To accept it as it "
                  "is, use `perdure server rebind`",
                  top->real_path().value_or(path), kept_links_folder);
    }
    // Release 0.3.1 bound no path.
    if (may_bind(path, *top) && find(path, *top, Kind::top) != nullptr) bind(path, mark_of(*top));
  }
  return database_.status();
}

// A disk in memory is a new one after each boot.
bool DiskMarks::may_bind(const std::string& path, const Inode& top) const {
  struct statfs system{};
  return !serves_whole_host_ && !path.empty() && ::fstatfs(top.anchor(), &system) == 0 &&
         system.f_type != TMPFS_MAGIC && system.f_type != RAMFS_MAGIC;
}

bool DiskMarks::lacks(const Mark& mark, const Inode& top) const {
  // The host may remove or replace a folder, but that gives one above it a later time. What is
  // moved gets one too, so the top's own time matters only if it has nothing under the first name.
  Inode holder = top;
  std::int64_t last_change_ns = changed_ns(top);
  for (const Path& name : Path(mark.holder)) {
    const Result<Inode> next = holder.child(name);
    if (!next) {
      // An open file can be written in a folder that has been shut since.
      if (mark.id == 0 && next.error().code == EACCES) return false;
      return (mark.id != 0 && is_in_file(mark)) || is_fault(next.error()) ||
             last_change_ns < mark.changed_ns;
    }
    if (!next->shares_mount_with(top)) return false;
    last_change_ns = std::max(holder.is(top) ? 0 : last_change_ns, changed_ns(*next));
    holder = *next;
  }
  if (!mark.identity.empty() && holder.identity() != mark.identity)
    return last_change_ns < mark.changed_ns;
  if (mark.id == 0) return changed_ns(holder) < mark.count;
  const Result<std::int64_t> count = count_of(holder, mark.id);
  if (!count) return true;
  // `rsync -X` removes or replaces the marks. That gives the top a later time, which a snapshot
  // lacks. The users of a whole host's disks cannot be expected to avoid it.
  return *count < mark.count && (!serves_whole_host_ || changed_ns(top) < mark.count);
}

bool DiskMarks::is_old(const std::string& path, const Inode& top) const {
  const auto shows_it = [&](Kind kind) {
    const Mark* mark = find(path, top, kind);
    return mark != nullptr && lacks(*mark, top);
  };
  if (is_stranger(path, top) || shows_it(Kind::top) || shows_it(Kind::inner)) return true;
  // A count does not depend on the clock.
  const Mark* own = find(path, top, Kind::top);
  const bool has_count =
      own != nullptr && own->id != 0 && count_of(top, own->id).value_or(0) >= own->count;
  return !has_count && shows_it(Kind::witness);
}

bool DiskMarks::is_stranger(const std::string& path, const Inode& folder) const {
  bool is_bound = false;
  bool has_marks = false;
  for (const Mark& mark : std::views::values(synced_)) {
    if (mark.path != path || !mark.binds || mark.disk == mark_of(folder)) continue;
    is_bound = true;
    // A time says nothing of a copy.
    if (mark.id == 0) continue;
    const Result<Inode> holder = mark.holder.empty() ? folder : folder.child(mark.holder);
    if (!holder || count_of(*holder, mark.id).value_or(0) < mark.count) return true;
    has_marks = true;
  }
  return is_bound && !has_marks;
}

bool DiskMarks::is_on(const Inode& folder) const {
  return folder.is_folder() &&
         std::ranges::any_of(std::views::values(synced_), [&](const Mark& mark) {
           return mark.id != 0 && !mark.identity.empty() && mark.identity == folder.identity();
         });
}

void DiskMarks::bind(const std::string& path, const std::string& disk) {
  for (Mark& mark : std::views::values(synced_)) {
    if (mark.path == path) mark.binds = mark.disk == disk;
  }
  database_.defer("UPDATE disk_marks SET binds = (disk = ?) WHERE path = ?", disk, path);
  released_.erase(path);
}

std::set<std::string> DiskMarks::bound_paths() const {
  std::set<std::string> paths;
  for (const Mark& mark : std::views::values(synced_)) {
    if (mark.binds) paths.insert(mark.path);
  }
  return paths;
}

void DiskMarks::release(const std::string& path) {
  for (Mark& mark : std::views::values(synced_)) {
    if (mark.path == path && std::exchange(mark.binds, false)) released_.insert(path);
  }
}

void DiskMarks::before_commit() {
  for (const std::string& path : std::exchange(released_, {})) bind(path, "");
}

std::vector<Raised> DiskMarks::raise(const Inode& file) const {
  if (file.device() == root_.device()) return {};
  const Result<Path> path = top_of(file);
  const Result<std::string> root = root_.real_path();
  if (!path || !root || *path == *root) return {};
  const std::string below = path->lexically_relative(*root);
  const Result<Inode> top = Inode::at(*path);
  if (is_within(below, "..") || !top || !top->is_folder()) return {};

  Mark mark{.path = below, .disk = mark_of(*top), .id = id_, .binds = may_bind(below, *top)};
  if (const Mark* last = find(below, *top, Kind::top); last != nullptr && last->id != 0) {
    mark.id = last->id;
    mark.count = last->count;
  }
  std::optional<Raised> raised = raise_attribute(*top, mark);
  if (!raised) return raise_others(mark, *top, file);
  std::vector<Raised> all{std::move(*raised)};
  if (auto witness = serves_whole_host_ ? take_witness(mark, *top, file) : std::nullopt)
    all.push_back(std::move(*witness));
  return all;
}

std::vector<Raised> DiskMarks::raise_root(const Inode& file) const {
  return raise_others({.disk = mark_of(root_), .id = id_}, root_, file);
}

std::vector<Raised> DiskMarks::raise_others(const Mark& blank, const Inode& top,
                                            const Inode& file) const {
  std::vector<Raised> all;
  if (auto inner = serves_whole_host_ ? std::nullopt : raise_inner(blank, top, file))
    all.push_back(std::move(*inner));
  if (auto time = raise_time(top, blank)) all.push_back(std::move(*time));
  if (auto witness = take_witness(blank, top, file)) all.push_back(std::move(*witness));
  return all;
}

std::optional<Raised> DiskMarks::raise_inner(Mark mark, const Inode& top, const Inode& file) const {
  if (const Mark* last = find(mark.path, top, Kind::inner)) {
    mark.id = last->id;
    mark.count = last->count;
  }
  if (::getxattr(top.alias().c_str(), "user.perdure", nullptr, 0) < 0 && errno == EOPNOTSUPP) {
    Result<Raised> raised = raise_file(top, std::move(mark));
    return raised ? std::optional(std::move(*raised)) : std::nullopt;
  }
  const Path below =
      Path(file.real_path().value_or("")).lexically_relative(top.real_path().value_or(""));
  Result<Inode> folder = top;
  for (const Path& name : below) {
    folder = folder->child(name);
    if (!folder || !folder->is_folder() || folder->is(top) || !folder->shares_mount_with(top))
      break;
    mark.holder = Path(mark.holder) / name;
    if (std::optional<Raised> raised = raise_attribute(*folder, mark)) {
      raised->mark.identity = folder->identity();
      raised->mark.changed_ns = changed_ns(*folder);
      return raised;
    }
  }
  return std::nullopt;
}

void DiskMarks::note_synced(const Mark& mark) {
  const auto [place, is_new] = synced_.try_emplace(key_of(mark), mark);
  Mark& last = place->second;
  if (mark.binds && (is_new || !last.binds)) bind(mark.path, mark.disk);
  // A time follows a clock that is set back. An attribute is better, and is not given up for one.
  if (last.id == 0 || (mark.id != 0 && mark.count > last.count)) last = mark;
  database_.defer("REPLACE INTO disk_marks VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", last.path,
                  last.disk, static_cast<int>(std::get<Kind>(place->first)), last.id, last.count,
                  last.binds ? 1 : 0, last.holder, last.identity, last.changed_ns);
}

}  // namespace perdure::servers::storage
