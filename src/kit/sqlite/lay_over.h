#pragma once

struct sqlite3;

namespace perdure::kit::sqlite {

/// Gives the connection the SQL function `kit_lay_over(blob, offset, bytes)`: the blob with those
/// bytes at that offset, and with zeros in any gap before them. So a statement that changes a part
/// of a blob logs only that part. Returns SQLite's code.
int add_lay_over_function(sqlite3* connection);

}  // namespace perdure::kit::sqlite
