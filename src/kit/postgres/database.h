#pragma once

#include "kit/external/database.h"
#include "kit/postgres/connection.h"

namespace perdure::kit::postgres {

/// A server's data in PostgreSQL. Its tables are in a schema of its own name, with _ for -.
///
/// A service reads what has been committed, and keeps a batch's changes in memory, through
/// `transaction`. From `Service::before_commit` it passes them to `write`.
class Database final : public external::Database {
 public:
  /// Refuses a PostgreSQL that is set up to lose confirmed commits.
  static Result<std::unique_ptr<Database>> open(const std::string& url, const std::string& server);

  /// Makes the tables of `owner` if it has none, and brings them to `version`, or refuses them.
  /// `schema` makes the oldest version that is read, and each migration the next from the last.
  Result<> declare(std::string_view owner, std::int64_t version, std::string_view schema,
                   const std::vector<const char*>& migrations = {});
  /// A failure finds no rows, and spoils the transaction.
  std::vector<Row> query(const Statement& statement);
  /// Adds to the next commit. `SELECT kit_require(condition, 'why')` can make that fail.
  void write(Statement statement) { writes_.push_back(std::move(statement)); }
  /// `give` is asked at the end of each batch, even one that only reads, for statements that fail
  /// unless what the batch has answered is so. They run before its writes.
  void check_reads_with(std::function<std::vector<Statement>()> give) {
    give_checks_ = std::move(give);
  }

  [[nodiscard]] std::optional<io::Address> open_at() const { return connection_->open_at(); }

  [[nodiscard]] bool hides_damage() const override { return !has_checksums_; }
  Result<> check_version(const std::string& owner, std::int64_t version) override;
  Result<external::Owner> owner() override;
  Result<bool> has_other_session() override;
  Result<> take_over(const external::Owner& from, const external::Owner& to) override;
  Result<> confirm(const external::Owner& owner) override;
  Result<> commit(const external::Owner& owner, const external::Changes& changes) override;
  Result<> read_pages(const Visit& visit) override;
  Result<> read_audit(const Visit& visit) override;

 private:
  Database(std::unique_ptr<Connection> connection, std::string schema)
      : connection_(std::move(connection)), schema_(std::move(schema)) {}

  /// The version of the tables of `owner`, or 0 if it has none yet.
  Result<std::int64_t> check_tables(std::string_view owner, std::int64_t version,
                                    std::int64_t oldest);
  /// What every batch sends first.
  std::vector<Statement> checks(Statement fence);
  Result<> read_pairs(const std::string& sql, const Visit& visit);

  std::unique_ptr<Connection> connection_;
  std::string schema_;
  std::vector<Statement> writes_;
  std::function<std::vector<Statement>()> give_checks_;
  bool has_checksums_ = false;
};

}  // namespace perdure::kit::postgres
