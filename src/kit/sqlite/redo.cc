#include "kit/sqlite/redo.h"

#include <sqlite3.h>

#include "kit/sqlite/object_store.h"

namespace perdure::kit::sqlite {

std::uint64_t save_new_salt(Database& database) {
  std::uint64_t salt = 0;
  sqlite3_randomness(sizeof salt, &salt);
  database.run("REPLACE INTO kit_redo (id, salt) VALUES (1, ?)", salt);
  return salt;
}

void save_segment(Database& database, RedoLog::Segment segment) {
  database.run("REPLACE INTO kit_redo VALUES (1, ?, ?)", segment.salt, segment.start);
}

Result<std::vector<std::string>> find_unfinished(Database& database, RedoLog::Reader& log) {
  std::vector<std::string> segments;
  if (!database.has_table("kit_redo")) return segments;
  const auto version_of = [&](std::string_view owner) {
    return database.value<std::int64_t>("SELECT version FROM versions WHERE owner = ?", owner);
  };
  const auto version = version_of("kit");
  const auto objects_version = version_of("kit_objects");
  if (version > kit_format || objects_version > ObjectStore::format) return segments;
  if (const auto first = database.row<std::uint64_t, std::uint64_t>(
          version < 3 ? "SELECT salt, 0 FROM kit_redo" : "SELECT salt, start FROM kit_redo")) {
    segments = TRY(log.read_from(std::make_from_tuple<RedoLog::Segment>(*first)));
  }
  if (!objects_version) return segments;
  if (auto edits = database.value<std::string>("SELECT edits FROM kit_edits WHERE id = 1")) {
    segments.insert(segments.begin(), *std::move(edits));
  }
  return segments;
}

Result<> redo(Database& database, const std::vector<std::string>& segments, Database::Mode mode) {
  ObjectStore& objects = database.object_store();
  for (const std::string& fields : segments) TRY(objects.restore(fields));
  if (mode == Database::Mode::read_write && objects.end() > 0) {
    // A killed server may have written its last commit, and not synced it.
    TRY(database.sync_logs());
    TRY(objects.settle(objects.end()));
    TRY(objects.sync());
  }
  database.run("BEGIN");
  if (objects.end() > 0) database.run("DELETE FROM kit_edits WHERE id = 1");
  objects.committed().save();
  for (const std::string& fields : segments) {
    std::vector<std::string_view> texts;
    database.run_encoded(fields, texts);
  }
  save_new_salt(database);
  database.count_commit();
  database.run("COMMIT");
  return database.status();
}

}  // namespace perdure::kit::sqlite
