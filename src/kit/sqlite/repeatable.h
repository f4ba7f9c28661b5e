#pragma once

#include "kit/sqlite/database.h"

namespace perdure::kit::sqlite {

/// Fails with EINVAL if the statement could do something else when it is run again from a log. It
/// goes by the compiled program, so it also sees the defaults of columns, and triggers.
Result<> check_repeatable(Database& database, std::string_view sql, bool is_change);

/// As in StatementWatch, for the rows that are there already.
[[nodiscard]] bool has_last_row_id(Database& database);

}  // namespace perdure::kit::sqlite
