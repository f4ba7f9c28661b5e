#include "servers/storage/pinned/shared/relocation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "base/presence.h"
#include "base/time.h"
#include "kit/sqlite/open.h"
#include "servers/storage/pinned/shared/edit_redo.h"
#include "servers/storage/pinned/shared/inventory.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
/// Row 1 is the time of the last commit. While a file is known to have been replaced, row 2 is the
/// time until which every path was right.
constexpr const char* schema =
    "CREATE TABLE last_alive (id INTEGER PRIMARY KEY, time INTEGER NOT NULL)";

/// What `digest_of` reads.
constexpr std::int64_t digested_bytes = 8192;
/// A commit looks at so many objects at most, and checks the paths of so many.
constexpr int looks_per_commit = 1024;
constexpr int checks_per_commit = 32;
constexpr std::int64_t second_ns = Duration(1s).count();

std::int64_t modified_ns(const Result<Inode>& inode) {
  return inode ? inode->stamp().modified_ns : 0;
}

std::int64_t whole_seconds(std::int64_t time_ns) { return time_ns / second_ns * second_ns; }

/// The whole seconds of the birth time that follows an identity's number.
std::int64_t born_ns(const std::string& identity) {
  return std::strtoll(identity.c_str() + identity.find(':') + 1, nullptr, 10) * second_ns;
}

/// Whether a crash can have left these bytes where the edits added theirs.
bool can_have_left(Edits edits, const Inode& file) {
  return std::ranges::all_of(surviving_pieces(edits), [&](const Piece& piece) {
    const Intent& write = *piece.write;
    const bool extends = write.has_found() && piece.offset >= write.found().size();
    if (write.kind() != Intent::APPEND && !extends) return true;
    const auto present = read_at(file.reader().value_or(-1), piece.offset, piece.bytes.size());
    return present && piece.can_leave(*present);
  });
}

/// Whether one of the edits found or set the file's time, which may be far from the clock's.
bool has_logged_time(Edits edits, const Inode& file) {
  const std::int64_t modified = file.stamp().modified_ns;
  return std::ranges::any_of(edits, [&](const Edit& edit) {
    const Intent& intent = edit.intent;
    return (intent.has_found() && is_same_time(intent.found().modified_ns(), modified)) ||
           (intent.kind() == Intent::SET_TIMES && intent.mtime_ns() != INT64_MIN &&
            is_same_time(intent.mtime_ns(), modified));
  });
}

/// Whether a crash can have left the file like this. There must be edits.
bool fits(Edits edits, const Inode& file) {
  const std::int64_t size = file.stamp().size;
  const Sizes sizes = sizes_in(edits);
  const Intent& first = edits.front().intent;
  // They change no bytes.
  if (sizes.least > sizes.most) return !first.has_found() || size == first.found().size();
  return sizes.least <= size && size <= sizes.most && can_have_left(edits, file);
}

/// Whether the file has bytes that the edits wrote, and none in their places that they cannot have
/// left. There must be edits.
bool shows(Edits edits, const Inode& file) {
  const auto is_present = [&](const Piece& piece) {
    const auto present = read_at(file.reader().value_or(-1), piece.offset, piece.bytes.size());
    return present && *present == piece.bytes;
  };
  if (!fits(edits, file) || std::ranges::none_of(surviving_pieces(edits), is_present)) return false;
  const auto foreign = find_foreign(edits, file, Doubt::counts_as_foreign);
  return foreign && foreign->empty();
}

/// The same for unanswered edits, which may have changed nothing but the file's time.
bool may_show(Edits edits, const Inode& file) {
  return fits(edits, file) && std::ranges::all_of(edits, [&](const Edit& edit) {
           // Its size may be from before an earlier one.
           return !is_write(edit.intent) || file.stamp().size < edit.intent.offset() ||
                  file.stamp().size < edit.intent.found().size() || fits_a_crash(edit.intent, file);
         });
}

}  // namespace

Result<Relocation::Found> Relocation::look_at(const Path& folder) {
  const auto modified_at = [&](const char* name) -> Result<std::int64_t> {
    const auto status = TRY(status_if_present(folder / name, STATX_MTIME));
    return status ? to_ns(status->stx_mtime) : 0;
  };
  Found found{folder};
  for (const char* name : {"attempts", "applied", "server.db", "server.db-wal", "server.db-redo"}) {
    found.last_active_ns = std::max(found.last_active_ns, TRY(modified_at(name)));
  }
  // Releases 0.1.0 and 0.2.0 had the last two.
  for (const char* name : {"attempts", "applied", "traces"}) {
    found.last_served_ns = std::max(found.last_served_ns, TRY(modified_at(name)));
  }
  if (const auto marks = TRY(read_if_present(folder / "applied"))) {
    marks->copy(reinterpret_cast<char*>(&found.applied), sizeof found.applied);
  }
  const auto database = Inode::at(kit::sqlite::database_file(folder));
  found.have_old_times = database && !was_modified_since_birth(*database);
  return found;
}

Result<> Relocation::start(std::set<std::string> mount_points) {
  mount_points_ = std::move(mount_points);
  TRY(database_.declare("alive", format_version, schema));
  // An archive that is unpacked over the folder replaces the files, and keeps the folders.
  const std::string root = ' ' + tree_.root().identity();
  const std::string here =
      TRY(Inode::at(kit::sqlite::database_file(found_.folder))).identity() + root;
  if (const auto home = database_.row<std::string, int>("SELECT identity, stopped FROM home")) {
    has_moved_ = std::get<0>(*home) != here;
    has_root_moved_ = !std::get<0>(*home).ends_with(root);
    was_stopped_cleanly_ = std::get<1>(*home) != 0;
  } else {
    has_root_moved_ = has_moved_ = convert_version_3() || found_.have_old_times;
  }
  checked_ns_ = paths_checked_ns();
  has_lagged_ = database_.value<int>("SELECT id FROM last_alive WHERE id = 2").has_value();
  TRY(tags_.start(has_root_moved_));
  if (has_moved_) TRY(adopt_copies());
  database_.run("INSERT OR REPLACE INTO home VALUES (1, ?, 0)", here);
  return database_.status();
}

// Any start writes to the database's files, and so does a reader. So the time of the last commit is
// kept as data.
std::int64_t Relocation::last_commit_ns() const {
  return database_.value<std::int64_t>("SELECT time FROM last_alive WHERE id = 1")
      .value_or(found_.last_active_ns);
}

void Relocation::note_alive() {
  database_.defer("REPLACE INTO last_alive VALUES (1, ?)", kernel_time_ns());
}

std::int64_t Relocation::paths_checked_ns() const {
  return database_.value<std::int64_t>("SELECT time FROM last_alive WHERE id = 2")
      .value_or(std::max(found_.last_served_ns, last_commit_ns()));
}

void Relocation::check_paths(const Test& is_edited, const Test& is_moving) {
  if (unchecked_.empty()) {
    unchecked_ = objects_.ids();
    round_began_ns_ = kernel_time_ns();
  }
  int checks = 0;
  for (int looks = 0; looks < looks_per_commit && checks < checks_per_commit && !unchecked_.empty();
       ++looks) {
    const ObjectId id = unchecked_.back();
    unchecked_.pop_back();
    const ObjectState state = objects_.state_of(id);
    const bool is_digested = state.stamp.value_or(Stamp{}).size <= digested_bytes && !is_edited(id);
    if (state.is_folder || is_digested || is_moving(id)) continue;
    ++checks;
    if (objects_.is_displaced(id)) round_began_ns_ = 0;
  }
  const bool ends_well = unchecked_.empty() && round_began_ns_ != 0;
  if (ends_well) checked_ns_ = round_began_ns_;
  const bool lags = round_began_ns_ == 0 || (has_lagged_ && !ends_well);
  if (lags) database_.defer("REPLACE INTO last_alive VALUES (2, ?)", checked_ns_);
  if (!lags && has_lagged_) database_.defer("DELETE FROM last_alive WHERE id = 2");
  has_lagged_ = lags;
}

void Relocation::note_clean_stop() {
  for (const Record& record : records()) {
    objects_.correct_paths(record.id);
    objects_.note_stamp(record.id);
    const auto inode = objects_.open(record.id);
    if (!inode) continue;
    ObjectState state = objects_.state_of(record.id);
    state.digest = digest_of(*inode);
    objects_.update(record.id, state);
  }
  database_.run("UPDATE home SET stopped = 1");
}

std::vector<Relocation::Record> Relocation::records() {
  std::vector<Record> found;
  for (const ObjectId id : objects_.ids()) {
    found.push_back({objects_.state_of(id), id, objects_.identity_of(id)});
  }
  return found;
}

bool Relocation::convert_version_3() {
  bool finds_any = false;
  bool misses_kept = false;
  for (Record& record : records()) {
    const auto inode = objects_.open(record.id);
    finds_any |= inode.has_value();
    misses_kept |= record.is_kept && !inode;
    // It showed the ID for a file of another device, or a copy of one.
    const bool is_own = inode ? numbers_.fixed(*inode).has_value() : owns_tree_ || record.is_kept;
    const bool was_hosts = is_own && number_from(record.identity) == record.id.value();
    record.number = was_hosts ? number_in(record.identity) : record.id.value();
    objects_.update(record.id, record);
  }
  return !finds_any || misses_kept;
}

Result<> Relocation::adopt_copies() {
  std::map<ObjectId, std::vector<Edit>> edits;
  std::vector<Edit> changes;
  for (std::vector<Edit> log = TRY(log_.load()); Edit & edit : log) {
    (is_edit(edit.intent) ? edits[ObjectId{edit.intent.object()}] : changes)
        .push_back(std::move(edit));
  }
  const std::vector<Intent> renames = carry_over(std::move(changes));
  // An object has its new path from the commit on, and its file only once the rename is made.
  for (const Intent& rename : renames) objects_.move_paths(rename.path(), rename.source());
  numbers_.unpin_all();
  std::size_t copies = 0;
  for (const Record& record : records()) {
    Result<Inode> inode = objects_.open(record.id);
    if (!inode) {
      const auto copy = find_copy(record, edits[record.id]);
      if (!copy) continue;
      inode = *copy;
      objects_.replace(record.id, *copy, record.is_kept);
      // Its time may differ from the original's, though nobody has written to it.
      objects_.note_stamp(record.id);
      ++copies;
      for (Edit& edit : edits[record.id]) {
        edit.intent.set_is_in_copy(true);
        log_.save(edit);
      }
    }
    const std::uint64_t number = objects_.number_of(record.id);
    if (numbers_.fixed(*inode).value_or(number) != number) numbers_.pin(*inode, number);
  }
  if (copies > 0) spdlog::info("this is a copy, in which {} open files were found again", copies);
  for (const Intent& rename : renames) objects_.move_paths(rename.source(), rename.path());
  return {};
}

std::vector<Intent> Relocation::carry_over(std::vector<Edit> changes) {
  std::vector<Intent> renames;
  if (!owns_tree_) return renames;
  for (auto& [number, intent, left] : changes) {
    const auto place = tree_.find(intent.path());
    if (!place) continue;
    intent.set_folder(place->folder.identity());
    intent.set_is_in_copy(true);
    std::optional<Inode> subject;
    if (intent.kind() == Intent::RENAME || intent.kind() == Intent::LINK) {
      if (const auto source = tree_.find(intent.source())) subject = source->entry;
    }
    const bool is_at_source = subject.has_value();
    if (!subject && intent.kind() != Intent::CREATE) subject = place->entry;
    // A file that is newer than the crash is another program's.
    if (subject && (subject->stamp().modified_ns <= found_.last_active_ns || subject->is_folder() ||
                    has_copiers_time(*subject))) {
      intent.set_identity(subject->identity());
      if (is_at_source && intent.kind() == Intent::RENAME) renames.push_back(intent);
    }
    log_.save({number, intent});
  }
  return renames;
}

std::optional<Inode> Relocation::find_copy(const Record& record, Edits edits) {
  if (record.is_kept) {
    // Only the server puts files there.
    const auto kept = objects_.open_kept(record.id);
    return kept ? std::optional(*kept) : std::nullopt;
  }
  for (const std::string& path : objects_.paths_of(record.id)) {
    const auto place = tree_.find(path);
    if (!place || !place->entry) continue;
    const bool is_own_root = owns_tree_ && path.empty();
    if ((is_own_root || is_copy(record, edits, *place)) && !objects_.id_of(*place->entry))
      return place->entry;
    spdlog::warn("/{} is not the file that was open under that name, whose handles are stale",
                 path);
    if (record.missed_ns == 0 && record.stamp.value_or(Stamp{}).size != Objects::size_if_gone) {
      Record changed = record;
      changed.missed_ns = ObjectState::missed_in_copy;
      objects_.update(record.id, changed);
    }
  }
  return std::nullopt;
}

bool Relocation::is_copy(const Record& record, Edits edits, const Place& place) const {
  const Inode& entry = *place.entry;
  if (!looks_like(record, edits, place)) return false;
  if (entry.is_folder()) return true;
  if (record.stamp && edits.empty()) {
    if (const std::optional<bool> has_hash = hashes_.fits(record.id, entry)) return *has_hash;
  }
  // The digest covers a small file. Release 0.1.0 recorded nothing of a file.
  return entry.stamp().size <= digested_bytes || !record.stamp || is_undisturbed(place);
}

bool Relocation::is_undisturbed(const Place& place) const {
  Result<Inode> folder = tree_.root();
  // A clean stop has corrected every path.
  const std::int64_t ended_ns =
      was_stopped_cleanly_ ? std::max(found_.last_served_ns, last_commit_ns()) : paths_checked_ns();
  const auto is_old = [&] {
    // The times that a copier has given show only the order in which it worked.
    return folder && modified_ns(folder) <= ended_ns &&
           (found_.have_old_times || !was_modified_since_birth(*folder));
  };
  const Result<std::string> path = tree_.path_of(place);
  if (!path) return false;
  for (const Path& name : Path(*path).parent_path()) {
    if (!is_old()) return false;
    folder = folder->child_despite_mode(name);
  }
  return is_old();
}

bool Relocation::looks_like(const Record& record, Edits edits, const Place& place) const {
  const Inode& entry = *place.entry;
  const std::optional<Stamp>& stamp = record.stamp;
  if (stamp && (stamp->size == Objects::size_if_gone || record.is_folder != entry.is_folder())) {
    return false;
  }
  if (has_logged_time(edits, entry) && (entry.is_folder() || fits(edits, entry))) return true;
  if (entry.is_folder()) return is_copy_of_folder(record, entry);

  const Stamp found = entry.stamp();
  const bool is_timeless = owns_tree_ && has_copiers_time(entry);
  if (stamp && edits.empty()) {
    const bool has_time = is_same_time(stamp->modified_ns, found.modified_ns) ||
                          (has_copiers_time(entry) &&
                           whole_seconds(found.modified_ns) == whole_seconds(stamp->modified_ns));
    return found.size == stamp->size && (has_time || is_timeless) &&
           (record.digest == 0 || digest_of(entry) == record.digest);
  }
  if (is_timeless) return can_have_left(edits, entry);

  // The record is behind. The file must be from the time in which the server had it open.
  if (found.modified_ns > found_.last_active_ns) {
    // A kill between a batch's writes and their mark leaves the file newer than the server's own.
    const bool was_being_written = !edits.empty() && edits.back().number > found_.applied &&
                                   found.modified_ns - second_ns <= found_.last_active_ns;
    if (!was_being_written) return false;
    const bool is_unanswered = edits.back().intent.is_unanswered();
    if (!(is_unanswered ? may_show(edits, entry) : shows(edits, entry))) return false;
  }
  if (stamp) {
    // A write takes a time from the future back to the present.
    const Intent& first = edits.front().intent;
    const std::int64_t earliest =
        std::min(stamp->modified_ns, first.has_found() ? first.found().changed_ns() : INT64_MAX);
    if (owns_tree_) return found.modified_ns >= whole_seconds(earliest);
    return found.modified_ns >= earliest || ((found.size == stamp->size || fits(edits, entry)) &&
                                             is_same_time(earliest, found.modified_ns));
  }
  return owns_tree_ && (found.modified_ns >= born_ns(record.identity) ||
                        modified_ns(place.folder) <= found_.last_active_ns ||
                        was_modified_since_birth(place.folder));
}

// Others may add and remove its files at any time. What must not pass is a bare mount point.
bool Relocation::is_copy_of_folder(const Record& record, const Inode& folder) const {
  if (const std::optional<bool> has_tag = tags_.is_copy(record.id, folder)) return *has_tag;
  const std::string path = tree_.path_of(folder).value_or("");
  const bool is_bare = folder.entries(1).value_or(std::vector<FolderEntry>{}).empty();
  if (is_bare && mount_points_.contains(path)) return false;
  const std::int64_t modified = folder.stamp().modified_ns;
  if (record.stamp && is_same_time(record.stamp->modified_ns, modified)) return true;
  const std::int64_t earliest =
      record.stamp ? whole_seconds(record.stamp->modified_ns) : born_ns(record.identity);
  if (owns_tree_) return !is_bare || modified >= earliest;
  const bool may_lack_disk = is_bare && path.empty();
  return record.stamp && !may_lack_disk && modified >= earliest &&
         (modified <= found_.last_active_ns || has_copiers_time(folder));
}

// `cp -r` keeps no time, and rsync does not set one that is right to the second.
bool Relocation::has_copiers_time(const Inode& file) const {
  return was_modified_since_birth(file) &&
         ((owns_tree_ && !found_.have_old_times) ||
          whole_seconds(to_ns(file.first_status().stx_mtime)) <= found_.last_active_ns);
}

}  // namespace perdure::servers::storage
