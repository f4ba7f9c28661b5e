#include "servers/storage/pinned/shared/mount_points.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "servers/storage/operations/dead_disk.h"
#include "servers/storage/pinned/shared/request.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
constexpr const char* schema = "CREATE TABLE mount_points (path TEXT PRIMARY KEY) WITHOUT ROWID";

}  // namespace

MountPoints::MountPoints(kit::sqlite::Database& database, Tree& tree, Objects& objects)
    : database_(database), tree_(tree), objects_(objects) {
  tree.watch_steps(std::bind_front(&MountPoints::on_step, this));
}

Result<std::set<std::string>> MountPoints::recorded() {
  TRY(database_.declare("mounts", format_version, schema));
  std::set<std::string> paths;
  for (const auto& [path] : database_.rows<std::string>("SELECT path FROM mount_points"))
    paths.insert(path);
  TRY(database_.status());
  return paths;
}

Result<bool> MountPoints::start(bool forgets, std::int64_t last_served_ns) {
  last_served_ns_ = last_served_ns;
  const std::set<std::string> rows = TRY(recorded());
  if (forgets) return !rows.empty();
  missing_ = rows;
  known_ = missing_;
  for (const std::string& path : rows) {
    if (last_served_ns != 0 || marks_ == nullptr) break;
    const Result<Inode> folder = Inode::at(Path(tree_.root().alias()) / path);
    if (folder && marks_->is_stranger(path, *folder))
      strays_[path] = to_ns(folder->first_status().stx_ctime);
  }
  look_again();
  look_at_forgotten();
  if (!dead_.empty()) objects_.close_all();
  for (const std::string& path : missing_) {
    spdlog::error(
        "calls wait for the disk that was mounted at /{}. If it is gone for good, remove that "
        "folder or put a new file into it",
        path);
  }
  return !rows.empty();
}

MountPoints::State MountPoints::state_of(const std::string& path) {
  is_looking_ = true;
  const Result<Place> place = tree_.find(path);
  is_looking_ = false;
  const bool may_be_mounted =
      !place || (place->entry && !place->entry->shares_mount_with(place->folder));
  if (may_be_mounted && has_stopped(tree_.root().anchor(), path.c_str())) return State::dead;
  if (!place && std::ranges::count(std::array{ENOENT, ENOTDIR, ELOOP}, place.error().code) == 0)
    return State::unreadable;
  if (!place || !place->entry) {
    const auto is_above = [&](const std::string& one) {
      return one != path && is_within(path, one);
    };
    return std::ranges::any_of(missing_, is_above) ? State::bare : State::other;
  }
  if (!place->entry->shares_mount_with(place->folder))
    return is_old(path, *place->entry) ? State::old_snapshot : State::mounted;
  // Whatever it holds lay hidden under the disk.
  const std::int64_t changed_ns = to_ns(place->entry->first_status().stx_ctime);
  const auto stray = strays_.find(path);
  if (changed_ns < last_served_ns_ || (stray != strays_.end() && stray->second == changed_ns))
    return State::bare;
  if (!place->entry->is_folder()) return State::other;
  const auto entries = place->entry->entries(1);
  if (!entries) return State::unreadable;
  return entries->empty() ? State::bare : State::other;
}

// A folder comes before those below it.
void MountPoints::look_again() {
  dead_.clear();
  for (const std::string& path : std::set(missing_)) {
    const State state = state_of(path);
    if (state == State::mounted || state == State::other) missing_.erase(path);
    if (state == State::dead) dead_.insert(path);
    if (state != State::other) continue;
    known_.erase(path);
    if (marks_ != nullptr) marks_->release(path);
  }
}

void MountPoints::look_at_forgotten() {
  if (marks_ == nullptr) return;
  std::vector<std::string> away;
  for (const std::string& path : marks_->bound_paths()) {
    const auto is_above = [&](const std::string& one) { return is_within(path, one); };
    if (known_.contains(path) || std::ranges::any_of(away, is_above)) continue;
    const State state = state_of(path);
    if (state == State::other) {
      marks_->release(path);
    } else if (state != State::mounted) {
      away.push_back(path);
    }
  }
}

std::vector<Inode> MountPoints::tops() const {
  std::vector<Inode> found{tree_.root()};
  for (const std::string& path : std::set(known_)) {
    if (const auto place = tree_.find(path); place && place->entry) found.push_back(*place->entry);
  }
  return found;
}

std::optional<std::string> MountPoints::find_dead() const {
  for (const std::string& path : known_) {
    if (!dead_.contains(path) && has_stopped(tree_.root().anchor(), path.c_str())) return path;
  }
  return std::nullopt;
}

void MountPoints::forget_unmounted() {
  std::erase_if(known_, [&](const std::string& path) {
    if (missing_.contains(path)) return false;
    const State state = state_of(path);
    return state == State::bare || state == State::other;
  });
}

Result<> MountPoints::on_step(const Inode& folder, const Inode& entry) {
  const bool crosses = !entry.shares_mount_with(folder);
  if (is_looking_ || !entry.is_folder() || (!crosses && missing_.empty())) return {};
  const Result<std::string> path = tree_.path_of(entry);
  if (!path) return {};
  if (crosses) {
    known_.insert(*path);
    if (dead_.contains(*path)) return fail(ENOMEDIUM, "the disk at /{} has stopped", *path);
    if (is_old(*path, entry)) {
      if (missing_.insert(*path).second)
        spdlog::error(
            "the disk at /{} is an old snapshot or another disk, so calls wait for the right one",
            *path);
      return fail(ENOMEDIUM, "the disk at /{} is an old snapshot or another disk", *path);
    }
  } else if (missing_.contains(*path)) {
    return fail(ENOMEDIUM, "the disk at /{} is not mounted", *path);
  }
  return {};
}

bool MountPoints::is_on_missing_disk(const Inode& start, std::string_view path) const {
  const Result<Place> place = tree_.walk(start, path);
  // A dead XFS fails the very step to its top.
  return !place &&
         (place.error().code == ENOMEDIUM || (place.error().code == EIO && !dead_.empty()));
}

bool MountPoints::is_on_missing_disk(ObjectId id) const {
  return std::ranges::any_of(objects_.paths_of(id), [&](const std::string& path) {
    return is_on_missing_disk(tree_.root(), path);
  });
}

bool MountPoints::holds_up(const kit::Call& call) {
  look_again();
  if (missing_.empty()) return false;
  if (call.code() == PERDURE_OP_ATTACH) {
    const std::string_view folder = call.string(0);
    return is_on_missing_disk(
        tree_.root(), folder.substr(std::min(folder.find_first_not_of('/'), folder.size())));
  }
  const ObjectId id{call.object.id};
  const Result<Inode> own = objects_.open(id);
  if (!own) return is_on_missing_disk(id);
  if (!own->is_folder()) return false;
  // Any string of a call on a folder is a path, but for the target of a new link.
  return std::ranges::any_of(std::array{0, 1}, [&](int which) {
    if (call.code() == PERDURE_OP_LIST || (call.code() == PERDURE_OP_SYMLINK && which == 1)) {
      return false;
    }
    std::string_view path = call.string(which);
    const Result<Inode> start = take_start(call, objects_, *own, path);
    return start && is_on_missing_disk(*start, path);
  });
}

void MountPoints::before_commit() {
  if (marks_ != nullptr) marks_->before_commit();
  if (saved_ == known_) return;
  database_.defer("DELETE FROM mount_points");
  for (const std::string& path : known_) {
    database_.defer("INSERT INTO mount_points VALUES (?)", path);
  }
  saved_ = known_;
}

}  // namespace perdure::servers::storage
