#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "servers/proxy/backend.h"
#include "servers/proxy/client.h"
#include "servers/proxy/statement.h"

namespace perdure::servers::proxy {

/// For all of a session's notes, which are mostly these.
inline constexpr std::size_t prepared_bytes_max = 256 << 20;

/// A client's prepared statement.
struct Plan {
  Statement statement;
  /// Only of a PREPARE.
  std::string text;
};
using PlanRef = std::shared_ptr<const Plan>;
/// By name. A missing one is null.
using Plans = std::map<std::string, PlanRef>;

Result<std::vector<Statement>> split_for(const Backend& backend, std::string_view sql);
/// For the text of a Parse.
Result<PlanRef> make_plan(const Backend& backend, std::string_view sql);

/// The notes of a session's prepared statements. No rollback undoes one. So a redo starts from
/// those of the baseline, and a transaction that is given up keeps those that it has made since.
class Prepared {
 public:
  Prepared(Backend& backend, Client& client) : backend_(backend), client_(client) {}

  /// Gives a new backend those of the baseline.
  Result<> restore();
  /// Takes the changes that an earlier session had made since the baseline for its own.
  void adopt_changes();
  /// At a new baseline.
  void settle();

  /// PostgreSQL has done it. `message` is the Parse, or empty for a Close.
  void note(const std::string& name, std::string_view message);
  /// The same for any statement. `sql` is its text.
  void on_done(const Statement& statement, std::string_view sql);

  /// Each is here from when its Parse is sent.
  [[nodiscard]] Plans& plans() { return plans_; }
  /// It gives a row if a function has prepared or dropped any with SQL.
  [[nodiscard]] Command probe() const;

 private:
  [[nodiscard]] std::vector<std::string> names_under(char prefix) const;

  Backend& backend_;
  Client& client_;
  Plans plans_;
  /// By this session, since the baseline.
  std::set<std::string> changed_;
  std::set<std::string> from_sql_;
};

}  // namespace perdure::servers::proxy
