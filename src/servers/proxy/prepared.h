#pragma once

#include <array>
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

/// The settings by which PostgreSQL reads a statement's text and constants. It reports each change.
inline constexpr std::array reading_settings{"client_encoding", "standard_conforming_strings",
                                             "DateStyle", "IntervalStyle", "TimeZone"};

[[nodiscard]] Dialect dialect_of(const Backend::Parameters& parameters);
/// For the text of a Parse.
Result<PlanRef> make_plan(std::string_view sql, const Dialect& dialect);

/// The notes of a session's prepared statements. No rollback undoes one. So a redo starts from
/// those of the baseline, and a transaction that is given up keeps those that it has made since.
///
/// The client goes on using each with the types that it had at first. So one that a new backend
/// cannot prepare just as it was gets a stand-in, which holds its name, and is tried again at each
/// use.
class Prepared {
 public:
  Prepared(Backend& backend, Client& client) : backend_(backend), client_(client) {}

  /// Gives a new backend those of the baseline.
  Result<> restore();
  [[nodiscard]] bool has_stand_in(const std::string& name) const {
    return stood_in_.contains(name);
  }
  /// Replaces the stand-in. If that is `rejected`, the error is that of the statement's use.
  Result<> try_again(const std::string& name);
  /// Takes the changes that an earlier session had made since the baseline for its own.
  void adopt_changes();
  /// At a new baseline.
  void settle();

  /// PostgreSQL has done it. `message` is the Parse, or empty for a Close.
  void note(const std::string& name, std::string_view message);
  /// Takes each answer to a Describe of the statement that this Parse has just made.
  void on_described(Message parse, Message answer);
  /// As `note`, for any statement, with nothing else under way. `sql` is its text.
  Result<> on_done(const Statement& statement, std::string_view sql);

  /// By PostgreSQL's own judgement. It gives an ErrorResponse or nothing, and runs none of the
  /// text.
  Result<std::string> find_syntax_error(std::string_view sql);

  /// Each is here from when its Parse is sent.
  [[nodiscard]] Plans& plans() { return plans_; }
  /// It gives a row if a function has prepared or dropped any with SQL.
  [[nodiscard]] Command probe() const;

 private:
  [[nodiscard]] std::vector<std::string> names_under(char prefix) const;
  /// Reads up to a ReadyForQuery.
  Result<Description> await_description();
  /// With the settings as they are now.
  [[nodiscard]] std::string encode(Description description) const;

  Backend& backend_;
  Client& client_;
  Plans plans_;
  /// By this session, since the baseline.
  std::set<std::string> changed_;
  std::set<std::string> from_sql_;
  std::set<std::string> stood_in_;
  /// What the Describe under way has given so far.
  Description described_;
};

}  // namespace perdure::servers::proxy
