#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/network.h"
#include "kit/postgres/values.h"

struct pg_conn;
struct pg_result;

namespace perdure::kit::postgres {

class Library;

struct Statement {
  std::string sql;
  /// For $1, $2 and so on. Each has the same type whenever this SQL is run.
  std::vector<Value> arguments;
};

/// One row, whose columns are bigint, text or bytea.
struct Row {
  [[nodiscard]] std::int64_t number(int column) const;
  [[nodiscard]] std::string text(int column) const { return from_text(columns.at(column)); }

  std::vector<std::string> columns;
};

/// A connection to a primary, for one thread at a time. No error's message holds the password, and
/// most are an external::outage.
///
/// It prepares each statement once, unless it is pooled. A pooler may give each transaction another
/// session, which other applications use too. So a pooled connection leaves nothing in its session.
class Connection {
 public:
  /// Whether external::silence_max applies. TCP gives up on a peer that has died in any case.
  enum class Patience : std::uint8_t { usual, endless };

  /// `url` is a URL or a connection string, as libpq reads them.
  static Result<std::unique_ptr<Connection>> open(const std::string& url,
                                                  const std::string& application);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  /// Runs them as one transaction, in one round trip, and gives all their rows. After a failure it
  /// may have committed or not, and the connection must not be used again.
  Result<std::vector<Row>> run(std::span<const Statement> statements,
                               Patience patience = Patience::usual);
  Result<std::vector<Row>> run(const Statement& statement) { return run({&statement, 1}); }

  /// Something stands between this and PostgreSQL. Nothing tells whether that shares sessions.
  [[nodiscard]] bool is_pooled() const { return is_pooled_; }
  /// Has `settings`, which gives no rows, hold for every later statement. It is run once, or first
  /// in each transaction if pooled. A last argument is added: 1 if it is to hold only in that one.
  Result<> apply_settings(Statement settings);

  /// Its numeric address, if it lets in a client that shows no password and no certificate.
  [[nodiscard]] const std::optional<io::Address>& open_at() const { return open_at_; }

 private:
  Connection(const Library& pq, pg_conn* connection) : pq_(pq), connection_(connection) {}

  Result<> send(const Statement& statement);
  Result<std::vector<Row>> receive(Patience patience);
  Result<> await_result(Patience patience);
  void add_rows(const pg_result* result, std::vector<Row>& rows) const;
  [[nodiscard]] std::unexpected<Error> failure(const pg_result* result = nullptr) const;

  const Library& pq_;
  pg_conn* connection_;
  /// Until it is known not to be.
  bool is_pooled_ = true;
  /// What a pooled transaction begins with.
  std::vector<Statement> prologue_{{"BEGIN ISOLATION LEVEL READ COMMITTED"}};
  /// The name of each prepared statement.
  std::map<std::string, std::string> prepared_;
  /// The first warning that the server has sent.
  Result<> notices_;
  std::optional<io::Address> open_at_;
};

}  // namespace perdure::kit::postgres
