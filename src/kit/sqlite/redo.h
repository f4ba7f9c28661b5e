#pragma once

#include "kit/sqlite/database.h"
#include "kit/sqlite/redo_log.h"

/// The table `kit_redo`, which says where a database's redo log begins, and the redo after a crash.
namespace perdure::kit::sqlite {

/// The kit's version in the table `versions`. 2 brought the redo log, and 3 its segments and
/// Progress::logged.
inline constexpr std::int64_t kit_format = 3;
inline constexpr const char* to_kit_format_2 =
    "CREATE TABLE kit_redo (id INTEGER PRIMARY KEY, salt INT)";
inline constexpr const char* to_kit_format_3 =
    "ALTER TABLE kit_redo ADD start INT DEFAULT 0;"
    "ALTER TABLE kit_progress ADD logged INT DEFAULT 0";

/// The log starts over with the salt that this returns, once the transaction has committed.
std::uint64_t save_new_salt(Database& database);
void save_segment(Database& database, RedoLog::Segment segment);

/// The StatementFields that are committed, and that the database or its objects may lack. Each
/// string numbers its texts afresh.
Result<std::vector<std::string>> find_unfinished(Database& database, RedoLog::Reader& log);
/// Commits them. A reader's edits stay in memory.
Result<> redo(Database& database, const std::vector<std::string>& segments, Database::Mode mode);

}  // namespace perdure::kit::sqlite
