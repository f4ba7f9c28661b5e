#pragma once

#include <map>
#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/notes.pb.h"
#include "servers/proxy/traits.h"

namespace perdure::servers::proxy {

/// A client may use the row lock of an UPDATE or a DELETE as a mutex, and nobody holds that between
/// a break and the redo. This finds out whether a rival has had such a row. Commits to other rows
/// do not count, since they would fail nearly every redo in a busy database.
///
/// `rivals` is an array of transactions' IDs, and `idle` a backend with no transaction.
class RowLocks {
 public:
  /// Notes the tables in which a statement may take such locks.
  static void expect(const Traits& statement, Mark& mark);

  /// Before the redo, which overwrites the only trace of a rival that has just locked a row.
  Result<> note_locked_rows(Backend& idle, const Mark& mark, const std::string& rivals);
  /// That has found no trace of a rival in the table with this OID.
  [[nodiscard]] bool was_untouched(const std::string& table) const;
  /// The OIDs of the tables in which the redo has updated or deleted rows.
  static Result<Rows> changed_tables(Backend& redo);
  /// It fails as `rejected` if the table cannot be read in full, or not soon.
  Result<bool> has_rival_had_any(Backend& redo, Backend& idle, const std::string& table,
                                 const std::string& rivals) const;

 private:
  struct Traces {
    /// Arrays of rows' addresses, and of the last rival that locked each.
    std::string locked = "{}";
    std::string lockers = "{}";
    bool is_untouched = false;
  };

  /// By the table's OID.
  std::map<std::string, Traces> traces_;
};

}  // namespace perdure::servers::proxy
