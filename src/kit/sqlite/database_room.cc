#include "kit/sqlite/database_room.h"

#include "kit/copies/folder.h"
#include "kit/sqlite/object_files.h"
#include "volumes/record_log.h"

namespace perdure::kit::sqlite {
namespace {

constexpr std::uint64_t reserve_bytes = 4 << 20;
/// The reserve is this part of a small disk.
constexpr std::uint64_t reserve_divisor = 8;
constexpr std::uint64_t start_bytes = 512 << 10;
/// Less than a storage server needs free to make a new name, so that programs do not take it.
constexpr std::uint64_t draw_bytes = 192 << 10;
/// A byte goes into SQLite's log and into the main file, and takes parts of pages with it.
constexpr std::uint64_t reserve_per_deferred_byte = 8;
constexpr std::uint64_t roomy_bytes_min = 256 << 20;
/// Calls wait while so much is copied.
constexpr std::uint64_t vacuum_bytes_max = 64 << 20;
/// Even on a roomy disk, which may fill while the copy is idle.
constexpr std::uint64_t unused_bytes_max = 256 << 20;
constexpr std::uint64_t small_divisor = 16;

std::uint64_t bytes_of(Database& database, const char* pragma) {
  return database.value<std::uint64_t>(pragma).value_or(0) *
         database.value<std::uint64_t>("PRAGMA page_size").value_or(0);
}

/// VACUUM may renumber the rows of a table whose row IDs are no column of its own.
bool has_hidden_row_ids(Database& database) {
  return database
      .value<int>(
          "SELECT 1 FROM pragma_table_list AS t WHERE type = 'table' AND NOT wr"
          " AND name NOT LIKE 'sqlite_%' AND (SELECT group_concat(upper(c.type))"
          " FROM pragma_table_info(t.name) AS c WHERE pk) IS NOT 'INTEGER' LIMIT 1")
      .has_value();
}

}  // namespace

std::uint64_t unused_bytes(Database& database) {
  const Hold as_it_stands = database.ignore_deferred();
  return bytes_of(database, "PRAGMA freelist_count");
}

Result<> shrink_copy(Database& database) {
  const std::uint64_t unused = unused_bytes(database);
  const std::uint64_t used = bytes_of(database, "PRAGMA page_count") - unused;
  if (unused < std::max(used, reserve_bytes) || used > vacuum_bytes_max) return database.status();
  const copies::Folder folder(database.file().parent_path());
  const std::uint64_t free_bytes = TRY(io::space_of(folder.path())).free_bytes;
  // SQLite's log takes all that is used. And a reader would keep the file from shrinking.
  if (unused < std::min(free_bytes / 4, unused_bytes_max) || used > free_bytes / 3 ||
      !folder.lock_to_fetch()) {
    return database.status();
  }
  // The last flush may have left its sync for later.
  TRY(database.sync_logs());
  database.vacuum();
  if (const Result<> done = database.status(); !done && done.error().code == ENOSPC) {
    database.roll_back();
  }
  Result<> moved = database.checkpoint(Database::Log::emptied);
  if (moved || moved.error().code != ENOSPC) return moved;
  database.roll_back();
  return {};
}

Result<std::unique_ptr<DatabaseRoom>> DatabaseRoom::open(const Path& folder) {
  auto room = std::make_unique<DatabaseRoom>(TRY(io::open_disk(folder)));
  // Other servers on the same disk may be starting too.
  if (TRY(room->disk_->space()).free_bytes < 3 * start_bytes) room->reserve_.release(start_bytes);
  return room;
}

void DatabaseRoom::prepare(const Path& folder) {
  const auto space = io::space_of(folder);
  if (!space || space->free_bytes < roomy_bytes_min + reserve_bytes) return;
  if (const auto room = open(folder)) (*room)->look();
}

DatabaseRoom::DatabaseRoom(std::unique_ptr<io::Disk> disk)
    : disk_(std::move(disk)), reserve_(*disk_, reserve_bytes, reserve_divisor) {}

void DatabaseRoom::look() { level_ = reserve_.refill().value_or(level_); }

bool DatabaseRoom::has_room(Database& database) {
  look();
  return level_.disk.free_bytes + level_.held_bytes + unused_bytes(database) >
         level_.wanted_bytes + level_.wanted_bytes / 2;
}

bool DatabaseRoom::is_small(Database& database) const {
  std::error_code error;
  if (!is_empty(ObjectFiles::folder_in(database.file().parent_path()), error) && !error)
    return false;
  const Hold as_it_stands = database.ignore_deferred();
  return bytes_of(database, "PRAGMA page_count") <
         volumes::kept_bytes(level_.disk.size_bytes) / small_divisor;
}

bool DatabaseRoom::draw_on_reserve() { return reserve_.release(draw_bytes); }

std::size_t DatabaseRoom::deferred_bytes_max() const {
  return is_tight() ? 0 : level_.held_bytes / reserve_per_deferred_byte;
}

bool DatabaseRoom::is_tight() const { return level_.disk.free_bytes < 2 * level_.wanted_bytes; }

bool DatabaseRoom::is_roomy() const { return level_.disk.free_bytes >= roomy_bytes_min; }

Result<> DatabaseRoom::tidy(Database& database) {
  look();
  if (!is_tight()) return {};
  const std::uint64_t unused = unused_bytes(database);
  const std::uint64_t used = bytes_of(database, "PRAGMA page_count") - unused;
  const std::uint64_t needed = used + used / 8 + draw_bytes;
  if (unused < std::max(used, level_.wanted_bytes / 4) || used > vacuum_bytes_max ||
      needed > level_.disk.free_bytes + level_.held_bytes / 2 || has_hidden_row_ids(database)) {
    return database.status();
  }
  if (needed > level_.disk.free_bytes) reserve_.release(needed - level_.disk.free_bytes);
  database.vacuum();
  TRY(database.checkpoint(Database::Log::emptied));
  look();
  return {};
}

}  // namespace perdure::kit::sqlite
