#pragma once

#include <string>
#include <utility>

struct sqlite3;

namespace perdure::kit::sqlite {

/// Hears from SQLite what a server's statements do that their programs do not show: repeatable.h.
/// It also makes those pragmas do nothing that would change how a commit reaches the disk.
class StatementWatch {
 public:
  /// It must outlast the connection's statements.
  void attach(sqlite3* connection);

  /// One that has changed what statements do on this connection, if any has.
  [[nodiscard]] const std::string& pragma() const { return pragma_; }
  /// Some table has the largest row ID, so SQLite draws its next ones at random.
  [[nodiscard]] bool has_last_row_id() const { return has_last_row_id_; }
  void note_last_row_id() { has_last_row_id_ = true; }
  /// A table that describes the file or the connection, if one has been read since the last call.
  std::string take_local_table() { return std::exchange(local_table_, {}); }

  /// Nothing else may set `user_version`: commit_count.h.
  void set_counting(bool is_counting) { is_counting_ = is_counting; }

 private:
  int authorize(int action, const char* name, const char* argument);

  std::string pragma_;
  bool has_last_row_id_ = false;
  bool is_counting_ = false;
  std::string local_table_;
};

}  // namespace perdure::kit::sqlite
