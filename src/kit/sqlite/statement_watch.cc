#include "kit/sqlite/statement_watch.h"

#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace perdure::kit::sqlite {
namespace {

constexpr std::array pragmas_of_meaning{
    "automatic_index",    "case_sensitive_like",       "defer_foreign_keys",
    "foreign_keys",       "ignore_check_constraints",  "legacy_alter_table",
    "recursive_triggers", "reverse_unordered_selects", "writable_schema"};
constexpr std::array pragmas_of_the_kit{"cache_spill", "journal_mode", "locking_mode",
                                        "synchronous", "wal_autocheckpoint"};
/// As patterns of LIKE.
constexpr std::array local_tables{"pragma\\_%", "dbstat", "sqlite\\_dbpage", "sqlite\\_stmt"};

bool is_among(const auto& patterns, const char* name) {
  return std::ranges::any_of(
      patterns, [&](const char* pattern) { return sqlite3_strlike(pattern, name, '\\') == 0; });
}

}  // namespace

void StatementWatch::attach(sqlite3* connection) {
  sqlite3_set_authorizer(
      connection,
      [](void* self, int action, const char* name, const char* argument, const char*, const char*) {
        return static_cast<StatementWatch*>(self)->authorize(action, name, argument);
      },
      this);
  sqlite3_update_hook(
      connection,
      [](void* self, int, const char*, const char*, sqlite3_int64 row) {
        if (row == INT64_MAX) static_cast<StatementWatch*>(self)->note_last_row_id();
      },
      this);
}

int StatementWatch::authorize(int action, const char* name, const char* argument) {
  if (action == SQLITE_READ && is_among(local_tables, name)) local_table_ = name;
  if (action != SQLITE_PRAGMA || argument == nullptr) return SQLITE_OK;
  if (!is_counting_ && sqlite3_stricmp(name, "user_version") == 0) return SQLITE_DENY;
  if (is_among(pragmas_of_meaning, name)) pragma_ = name;
  return is_among(pragmas_of_the_kit, name) ? SQLITE_IGNORE : SQLITE_OK;
}

}  // namespace perdure::kit::sqlite
