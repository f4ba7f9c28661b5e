#include "servers/storage/pinned/shared/inventory.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdlib>
#include <deque>

#include "base/time.h"
#include "servers/storage/files/sound_reads.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 2;
constexpr const char* schema = R"(
  CREATE TABLE inventory (
    path TEXT PRIMARY KEY, modified INTEGER NOT NULL, names INTEGER NOT NULL,
    bytes INTEGER NOT NULL) WITHOUT ROWID)";
constexpr const char* to_version_2 = R"(
  CREATE TABLE inventory_root (id INTEGER PRIMARY KEY, path TEXT NOT NULL, identity TEXT NOT NULL))";

// A stop and a start must be quick, and take little room.
constexpr Duration stop_time_max = 2s;
constexpr Duration start_time_max = 200ms;
constexpr std::size_t folders_max = 20'000;

// Calls wait while a folder is counted again.
constexpr std::int64_t counted_names_max = 10'000;
constexpr std::int64_t counted_names_per_batch = 32;
constexpr std::int64_t counted_names_per_chore = 2000;
constexpr int folders_per_chore = 200;

struct Contents {
  std::int64_t names = 0;
  std::int64_t bytes = 0;
  /// Those that have been written here, and not given an older time.
  std::int64_t fresh_files = 0;
  std::int64_t old_files = 0;
  /// The latest time of change of any file.
  std::int64_t changed_ns = 0;
  std::vector<std::string> folders;

  void add(const Inode& folder, const std::string& name) {
    constexpr int flags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
    // Neither of these need be in both the original and its copy.
    if (name == kept_links_folder || name == "lost+found") return;
    Status status{};
    constexpr unsigned wanted = STATX_BASIC_STATS | STATX_BTIME;
    if (!noted(checked(::statx(folder.anchor(), name.c_str(), flags, wanted, &status)))) return;
    // Copiers leave out sockets and the like.
    if (!S_ISREG(status.stx_mode) && !S_ISDIR(status.stx_mode) && !S_ISLNK(status.stx_mode)) return;
    ++names;
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return;
    if (S_ISDIR(status.stx_mode)) folders.push_back(name);
    if (!S_ISREG(status.stx_mode)) return;
    bytes += Stamp::of(status).size;
    changed_ns = std::max(changed_ns, to_ns(status.stx_ctime));
    if (status.stx_btime.tv_sec == 0) return;
    ++(to_ns(status.stx_mtime) >= to_ns(status.stx_btime) ? fresh_files : old_files);
  }
};

/// E2BIG once `goes_on` says no.
Result<Contents> contents_of(const Inode& folder, const std::function<bool()>& goes_on) {
  Contents contents;
  bool is_whole = true;
  const Fd descriptor = TRY(noted(open_file(folder.alias(), O_RDONLY | O_DIRECTORY)));
  TRY(read_folder(descriptor, [&](std::string_view name, std::uint64_t, unsigned char) {
    contents.add(folder, std::string(name));
    return is_whole = goes_on();
  }));
  if (!is_whole) return fail(E2BIG);
  return contents;
}

Result<Inode> folder_below(const Inode& root, const std::string& path) {
  // Its first status must be of now.
  Inode folder = path.empty() ? TRY(root.child(".")) : root;
  for (const Path& name : Path(path)) {
    folder = TRY(folder.child(name));
    if (!folder.is_folder() || !folder.shares_mount_with(root)) return fail(ENOENT);
  }
  return folder;
}

/// Nearest to the root first. It goes into no folder that `counts` rejects.
void count_tree(
    const Inode& root, Duration time_max,
    const std::function<bool(const std::string&, const Inode&)>& counts,
    const std::function<void(const std::string&, const Inode&, const Contents&)>& note) {
  const auto has_time = [deadline = Instant::clock::now() + time_max] {
    return Instant::clock::now() < deadline;
  };
  std::deque<std::string> paths(1);
  for (std::size_t done = 0; !paths.empty() && done < folders_max && has_time();
       ++done, paths.pop_front()) {
    const std::string& path = paths.front();
    const Result<Inode> folder = folder_below(root, path);
    if (!folder || !counts(path, *folder)) continue;
    const Result<Contents> contents = contents_of(*folder, has_time);
    if (!contents) continue;
    note(path, *folder, *contents);
    for (const std::string& name : contents->folders) paths.push_back(join_path(path, name));
  }
}

Contents entry_at(const Inode& folder, const Path& path) {
  Contents contents;
  contents.add(folder, path.filename());
  return contents;
}

std::vector<Path> paths_changed_by(const Intent& change) {
  if (change.kind() == Intent::RENAME) return {change.source(), change.path()};
  return {change.path()};
}

void save(kit::sqlite::Database& database, const std::string& path, const Inode& folder,
          const Contents& contents) {
  database.run("REPLACE INTO inventory VALUES (?, ?, ?, ?)", path,
               to_ns(folder.first_status().stx_mtime), contents.names, contents.bytes);
}

}  // namespace

bool is_same_time(std::int64_t original_ns, std::int64_t copy_ns) {
  return std::abs(original_ns - copy_ns) <= 1000 ||
         copy_ns == original_ns - original_ns % Duration(1s).count();
}

Result<Inode> Inventory::folder_at(const std::string& path) const {
  return folder_below(tree_.root(), path);
}

Result<> Inventory::check(Copy copy) {
  TRY(database_.declare("inventory", format_version, schema, {to_version_2}));
  // The original may have been left because its disk is failing.
  std::ignore = with_sound_reads([&]() -> Result<> {
    if (!copy.may_be_unrelated) count_original();
    return {};
  });
  for (const auto& [path, modified_ns, names, bytes] :
       database_.rows<std::string, std::int64_t, std::int64_t, std::int64_t>(
           "SELECT path, modified, names, bytes FROM inventory")) {
    // One that is missing counts against the folder above it.
    const Result<Inode> folder = folder_at(path);
    if (!folder) continue;
    const bool may_be_unfinished = !copy.may_be_unrelated && was_modified_since_birth(*folder);
    if (!may_be_unfinished && !is_same_time(modified_ns, folder->stamp().modified_ns)) continue;
    const Result<Contents> listed = contents_of(*folder, [] { return true; });
    if (!listed && listed.error().code == EACCES) continue;
    const Contents found = TRY(listed);
    copy.keeps_times |= found.old_files > found.fresh_files;
    // Only the files that the copier did not finish have yet to get their times.
    const bool may_have_cut_file =
        copy.keeps_times ? found.fresh_files > 0 : copy.is_of_stopped && found.fresh_files == 1;
    if (found.names >= names && (found.bytes >= bytes || !may_have_cut_file)) continue;
    return fail(ENODEV,
                "{} is an unfinished copy: it has {} names and {} bytes, and had {} and {} when "
                "this server last saw it. Finish the copy. If the rest was removed on purpose, say "
                "so with `touch -d yesterday` on that folder",
                folder->real_path().value_or(path), found.names, found.bytes, names, bytes);
  }
  return database_.status();
}

Result<> Inventory::start(bool has_root_moved) {
  TRY(database_.declare("inventory", format_version, schema, {to_version_2}));
  if (has_root_moved) database_.run("DELETE FROM inventory");
  database_.run("REPLACE INTO inventory_root VALUES (1, ?, ?)",
                tree_.root().real_path().value_or(""), tree_.root().identity());
  if (!database_.value<int>("SELECT 1 FROM inventory LIMIT 1") && covers_tree_)
    walk(start_time_max);
  return database_.status();
}

void Inventory::take() { walk(stop_time_max); }

void Inventory::walk(Duration time_max) {
  count_tree(
      tree_.root(), time_max,
      [&](const std::string&, const Inode& folder) { return tree_.path_of(folder).has_value(); },
      std::bind_front(save, std::ref(database_)));
}

void Inventory::count_original() {
  const auto last =
      database_.row<std::string, std::string>("SELECT path, identity FROM inventory_root");
  const Result<Inode> original = last ? Inode::at(get<0>(*last)) : fail(ENOENT);
  if (!original || original->identity() != get<1>(*last)) return;
  // The original may have gone on since, so only what is older than the copy counts.
  std::int64_t copied_ns = 0;
  const auto is_older = [&](const std::string& path, const Inode& folder) {
    const Result<Inode> copy = folder_at(path);
    copied_ns = copy ? to_ns(copy->first_status().stx_btime) : 0;
    return to_ns(folder.first_status().stx_ctime) < copied_ns;
  };
  count_tree(*original, stop_time_max, is_older,
             [&](const std::string& path, const Inode& folder, const Contents& contents) {
               if (contents.changed_ns < copied_ns) save(database_, path, folder, contents);
             });
}

void Inventory::follow_host() {
  // Those are yet to be recorded, or may be recorded again.
  if (!tallies_.empty() || !covers_tree_) return;
  counted_ = std::max<std::int64_t>(counted_ - counted_names_per_chore, 0);
  const auto rows = database_.rows<std::string, std::int64_t, std::int64_t>(
      "SELECT path, modified, names FROM inventory WHERE path >= ? ORDER BY path LIMIT ?",
      followed_, folders_per_chore);
  std::optional<bool> may_add_folders;
  for (const auto& [path, modified_ns, names] : rows) {
    followed_ = path;
    if (counted_ >= counted_names_per_chore) return;
    const Result<Inode> folder = folder_at(path);
    if (!folder && folder.error().code == ENOENT)
      database_.defer("DELETE FROM inventory WHERE path = ?", path);
    if (!folder || to_ns(folder->first_status().stx_mtime) == modified_ns ||
        given_up_.contains(path) || !tree_.path_of(*folder))
      continue;
    if (!may_add_folders)
      may_add_folders =
          database_.value<std::size_t>("SELECT count(*) FROM inventory") < folders_max;
    if (!count(path, names, *may_add_folders)) given_up_.insert(path);
  }
  if (rows.size() < folders_per_chore) followed_.clear();
}

void Inventory::note_edit(const Intent& edit, const std::string& path, std::int64_t size_before) {
  if (edit.kind() == Intent::SET_TIMES && !edit.is_touch() && edit.mtime_ns() != INT64_MIN) {
    database_.defer("UPDATE inventory SET modified = ? WHERE path = ? AND modified = ?",
                    edit.mtime_ns(), path, edit.found().modified_ns());
  }
  const std::int64_t growth = changes_bytes(edit) ? end_of(edit) - size_before : 0;
  if (growth == 0 || (growth < 0 && edit.kind() != Intent::TRUNCATE)) return;
  database_.defer("UPDATE inventory SET bytes = bytes + ? WHERE path = ?", growth,
                  Path(path).parent_path().native());
}

void Inventory::note_logged(const Intent& change) {
  if (makes_entry(change)) return;
  for (const Path& path : paths_changed_by(change)) {
    const Result<Inode> folder = folder_at(path.parent_path());
    const Contents entry = folder ? entry_at(*folder, path) : Contents{};
    if (entry.names == 0) continue;
    database_.defer("UPDATE inventory SET names = names - 1, bytes = bytes - ? WHERE path = ?",
                    entry.bytes, path.parent_path().native());
  }
}

Result<> Inventory::follow(const Intent& change, const std::function<Result<>()>& make) {
  std::vector<std::pair<Path, Inode>> places;
  bool has_folder = false;
  for (const Path& path : paths_changed_by(change)) {
    const Result<Inode> folder = folder_at(path.parent_path());
    if (!folder) continue;
    const std::int64_t time_ns = folder->stamp().modified_ns;
    Tally& tally = tallies_.try_emplace(path.parent_path(), time_ns, time_ns).first->second;
    if (tally.after_ns != time_ns) tally.after_ns = 0;
    has_folder |= !makes_entry(change) && !entry_at(*folder, path).folders.empty();
    places.emplace_back(path, *folder);
  }
  Result<> made = make();
  for (const auto& [path, folder] : places) {
    Tally& tally = tallies_.at(path.parent_path());
    if (tally.after_ns != 0) tally.after_ns = folder.stamp().modified_ns;
    const Contents entry = entry_at(folder, path);
    tally.names += entry.names;
    tally.bytes += entry.bytes;
  }
  if (made && has_folder) moves_.push_back(change);
  return made;
}

void Inventory::note_redone(const Intent& change, bool is_made) {
  for (const Path& path : paths_changed_by(change)) tallies_[path.parent_path()] = {};
  if (is_made && change.kind() == Intent::RENAME) moves_.push_back(change);
}

void Inventory::confirm() {
  if (tallies_.empty()) return;
  counted_ = std::max<std::int64_t>(counted_ - counted_names_per_batch, 0);
  for (const auto& [path, tally] : tallies_) record(path, tally);
  for (const Intent& change : moves_) move_rows(change);
}

void Inventory::forget_notes() {
  tallies_.clear();
  moves_.clear();
}

// A folder comes after those above it, so none is counted before its own tally is added.
void Inventory::record(const std::string& path, const Tally& tally) {
  const auto row_of = [&](const std::string& folder) {
    return database_.row<std::int64_t, std::int64_t>(
        "SELECT modified, names FROM inventory WHERE path = ?", folder);
  };
  const auto row = row_of(path);
  const auto [modified_ns, names] = row.value_or(std::tuple(0, 0));
  const bool is_current = tally.after_ns != 0 && tally.before_ns == modified_ns;
  if (is_current || !count(path, names)) {
    database_.defer(
        "INSERT INTO inventory VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET modified = "
        "excluded.modified, names = names + excluded.names, bytes = bytes + excluded.bytes",
        path, is_current ? tally.after_ns : 0, tally.names, tally.bytes);
  }
  if (row) return;
  drop_some_dead_rows();
  // Only the folder above can show that this one is missing.
  if (const Path above = Path(path).parent_path(); !path.empty() && !row_of(above))
    record(above, {.names = 1});
}

bool Inventory::count(const std::string& path, std::int64_t expected_names, bool may_add_folders) {
  const Result<Inode> folder = folder_at(path);
  if (!folder || counted_ + expected_names >= counted_names_max) return false;
  const auto contents = contents_of(*folder, [this] { return ++counted_ < counted_names_max; });
  if (!contents) return false;
  save(database_, path, *folder, *contents);
  // No folder has that time, so each that is new is counted in its turn.
  for (const std::string& name : may_add_folders ? contents->folders : std::vector<std::string>())
    database_.run("INSERT OR IGNORE INTO inventory VALUES (?, 0, 0, 0)", join_path(path, name));
  return true;
}

void Inventory::move_rows(const Intent& change) {
  // '0' is the byte after '/'.
  const auto rows_within = [&](const std::string& top) {
    return database_.rows<std::string>(
        "SELECT path FROM inventory WHERE path = ? OR (path >= ? AND path < ?)", top, top + '/',
        top + '0');
  };
  const bool is_move = change.kind() == Intent::RENAME && change.flags() != RENAME_EXCHANGE;
  if (is_move) {
    for (const auto& [path] : rows_within(change.source())) {
      database_.defer("UPDATE OR REPLACE inventory SET path = ? WHERE path = ?",
                      change.path() + path.substr(change.source().size()), path);
    }
    return;
  }
  for (const Path& top : paths_changed_by(change)) {
    for (const auto& [path] : rows_within(top))
      database_.defer("DELETE FROM inventory WHERE path = ?", path);
  }
}

// Those of folders that other programs have removed. It looks at more rows than are added.
void Inventory::drop_some_dead_rows() {
  for (const auto& [path] : database_.rows<std::string>(
           "SELECT path FROM inventory WHERE path > ? ORDER BY path LIMIT 2",
           std::exchange(swept_, {}))) {
    swept_ = path;
    if (const Result<Inode> folder = folder_at(path); !folder && folder.error().code == ENOENT)
      database_.defer("DELETE FROM inventory WHERE path = ?", path);
  }
}

}  // namespace perdure::servers::storage
