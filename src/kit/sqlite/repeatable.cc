#include "kit/sqlite/repeatable.h"

#include <algorithm>
#include <array>

namespace perdure::kit::sqlite {
namespace {

// The functions of dates can all be given 'now' or 'localtime' as an argument.
constexpr auto unrepeatable_functions = std::to_array<std::string_view>(
    {"changes", "current_date", "current_time", "current_timestamp", "date", "datetime",
     "julianday", "last_insert_rowid", "random", "randomblob", "sqlite_source_id", "sqlite_version",
     "strftime", "time", "timediff", "total_changes", "unixepoch"});

}  // namespace

Result<> check_repeatable(Database& database, std::string_view sql, bool is_change) {
  std::string fault;
  using Text = std::string_view;
  database.watch().take_local_table();
  database.each<int, Text, int, int, int, Text>(
      fmt::format("EXPLAIN {}", sql), [&](int, Text opcode, int p1, int, int, Text p4) {
        const Text function = p4.substr(0, p4.find('('));
        if (is_change && opcode == "Function" &&
            std::ranges::count(unrepeatable_functions, function) > 0) {
          fault = fmt::format("{}()", function);
        } else if (opcode == "Savepoint" || opcode == "AutoCommit") {
          fault = "a transaction of its own";
        } else if (is_change &&
                   ((opcode == "SetCookie" && p1 != 0) || (opcode == "Transaction" && p1 > 1))) {
          fault = "a temporary or attached table";
        }
      });
  if (fault.empty() && is_change) fault = database.watch().take_local_table();
  if (fault.empty()) return {};
  return fail(EINVAL,
              "this server's statements are run again from a log, so none may use {}. Work the "
              "value out first, and pass it as an argument: {}",
              fault, sql);
}

bool has_last_row_id(Database& database) {
  const auto queries = database.rows<std::string>(
      "SELECT printf('SELECT max(_rowid_) FROM \"%w\"', name) FROM pragma_table_list "
      "WHERE schema = 'main' AND type = 'table' AND NOT wr");
  return std::ranges::any_of(queries, [&](const auto& query) {
    return database.value<std::int64_t>(std::get<0>(query)) == INT64_MAX;
  });
}

}  // namespace perdure::kit::sqlite
