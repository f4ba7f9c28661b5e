#include "kit/sqlite/lay_over.h"

#include <sqlite3.h>

#include <algorithm>
#include <string>
#include <string_view>

namespace perdure::kit::sqlite {
namespace {

std::string_view bytes_of(sqlite3_value* value) {
  const auto* data = static_cast<const char*>(sqlite3_value_blob(value));
  return {data, static_cast<std::size_t>(sqlite3_value_bytes(value))};
}

void lay_over(sqlite3_context* context, int /*count*/, sqlite3_value** arguments) {
  const std::int64_t offset = sqlite3_value_int64(arguments[1]);
  const int length_max = sqlite3_limit(sqlite3_context_db_handle(context), SQLITE_LIMIT_LENGTH, -1);
  if (offset < 0 || offset > length_max) return sqlite3_result_error_toobig(context);
  const std::string_view bytes = bytes_of(arguments[2]);
  std::string blob(bytes_of(arguments[0]));
  blob.resize(std::max<std::size_t>(blob.size(), offset + bytes.size()));
  bytes.copy(&blob[offset], bytes.size());
  sqlite3_result_blob64(context, blob.data(), blob.size(), SQLITE_TRANSIENT);
}

}  // namespace

int add_lay_over_function(sqlite3* connection) {
  // A schema that used it could not be read by any other SQLite.
  return sqlite3_create_function(connection, "kit_lay_over", 3,
                                 SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_DIRECTONLY, nullptr,
                                 lay_over, nullptr, nullptr);
}

}  // namespace perdure::kit::sqlite
