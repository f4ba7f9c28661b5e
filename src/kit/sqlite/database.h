#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/file.h"
#include "base/id.h"
#include "base/lifetime.h"
#include "base/result.h"
#include "base/time.h"
#include "kit/copies/verdict.h"
#include "kit/sqlite/objects.h"
#include "kit/sqlite/statement_queue.h"
#include "kit/sqlite/statement_watch.h"

struct sqlite3;
struct sqlite3_file;
struct sqlite3_stmt;

namespace perdure::kit::sqlite {

class MainFileWatch;
class ObjectStore;

/// One SQLite connection in WAL mode, for one thread at a time. It caches prepared statements.
///
/// A statement's failure is sticky: later ones do nothing and find no rows, and the transaction
/// cannot commit. So an operation checks for no errors, and must not rely on a constraint to
/// refuse its input.
///
/// On a replicated volume, or with `objects`, every changing statement is logged and may be run
/// again. One that uses a clock or randomness then fails its operation: repeatable.h.
///
/// Arguments and columns may be integers (unsigned ones keep their bits), IDs and strings.
class Database {
 public:
  enum class Mode { read_only, read_write };
  enum class Log { reused, emptied };

  /// What a statement needs of the deferred ones. Each is first compiled, which needs the schema.
  /// No other statement runs in the midst of a `stale_row`.
  enum class Access { schema, stale_row, stale_read, read, change };
  /// Returns whether changes are to be added to the deferred statements, as well as run.
  using Prologue = std::function<bool(Access, std::string_view sql)>;

  /// It has all that its redo log has. If that is anything, a reader gets a copy in memory, and a
  /// writer, which must be the only one, commits it.
  static Result<std::unique_ptr<Database>> open(const Path& file, Mode mode);
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database();

  /// Runs any number of statements that take no arguments, such as a schema.
  void script(const char* sql);

  /// Runs one statement, and returns how many rows it changed.
  template <typename... Args>
  std::int64_t run(std::string_view sql, const Args&... args) {
    each<>(sql, [] {}, args...);
    return changed_rows();
  }

  /// Like `run`, but it happens only when some other statement could tell, or at the next flush. A
  /// batch that changes nothing in any other way costs far less: see write_behind.h. `sql` is a
  /// literal. It must be unable to fail, and depend only on its arguments and the tables.
  template <typename... Args>
  Ticket defer(const char* sql, const Args&... args) {
    (deferred_.add_argument(stored(args)), ...);
    return deferred_.add(sql, sizeof...(Args));
  }
  /// What has just been deferred makes that statement moot, so it may be skipped. The tables must
  /// end up the same either way.
  void supersede(Ticket earlier) { deferred_.supersede(earlier); }
  /// The same, for a row that each statement writes whole. `latest` becomes `next`.
  void replace(Ticket& latest, Ticket next) { supersede(std::exchange(latest, next)); }
  /// While the result lasts, queries may miss deferred statements, which spares running those.
  [[nodiscard]] Hold ignore_deferred();
  /// `forget` is called whenever changes are taken back, so that copies in memory can be dropped.
  /// Tickets mean nothing after that.
  void on_undo(std::function<void()> forget) { forgetters_.push_back(std::move(forget)); }

  /// A service that has any asks for them before its first change.
  [[nodiscard]] Objects& objects();

  /// Calls `visit(Columns...)` for each row. A string_view column lasts until it returns, and it
  /// must not run the same statement.
  template <typename... Columns, typename Visit, typename... Args>
  void each(std::string_view sql, Visit visit, const Args&... args) {
    const Prepared prepared = prepare(sql);
    sqlite3_stmt* statement = prepared.statement;
    if (statement == nullptr) return;
    if (prepared.is_logged) {
      (deferred_.add_argument(stored(args)), ...);
      deferred_.add_text(sql);
    }
    [[maybe_unused]] int index = 0;
    (bind(statement, ++index, stored(args)), ...);
    const auto visit_row = [&]<int... places>(std::integer_sequence<int, places...>) {
      visit(column<Columns>(statement, places)...);
    };
    while (step(statement)) visit_row(std::make_integer_sequence<int, sizeof...(Columns)>());
  }

  template <typename... Columns, typename... Args>
  std::vector<std::tuple<Columns...>> rows(std::string_view sql, const Args&... args) {
    std::vector<std::tuple<Columns...>> found;
    each<Columns...>(
        sql, [&](Columns... values) { found.emplace_back(std::move(values)...); }, args...);
    return found;
  }

  /// For a statement that yields at most one row.
  template <typename... Columns, typename... Args>
  std::optional<std::tuple<Columns...>> row(std::string_view sql, const Args&... args) {
    std::optional<std::tuple<Columns...>> found;
    wants_one_row_ = true;
    each<Columns...>(sql, [&](Columns... values) { found.emplace(std::move(values)...); }, args...);
    return found;
  }

  /// The same, with one column.
  template <typename Column, typename... Args>
  std::optional<Column> value(std::string_view sql, const Args&... args) {
    auto found = row<Column>(sql, args...);
    if (!found) return std::nullopt;
    return std::get<0>(std::move(*found));
  }

  [[nodiscard]] std::int64_t last_row_id() const;
  [[nodiscard]] bool has_table(std::string_view name);

  /// The first failure since the last `roll_back`. ENOSPC means a full disk.
  Result<> status() const;
  /// Fails as a statement would, because a stored value makes no sense.
  void report_damage();
  /// Finds a damaged page now, and not only when a statement reads it. It reads every page, so it
  /// leaves alone a large database, and a replicated volume's copy, which is inspected daily.
  void check_pages();
  void check_every_page();

  /// Makes the tables of `owner` if it has none, and brings them to `version`, or refuses them.
  /// `schema` makes the oldest version that is read, and each migration the next from the last.
  Result<> declare(std::string_view owner, std::int64_t version, const char* schema,
                   const std::vector<const char*>& migrations = {});

  // The rest is the kit's.

  [[nodiscard]] const Path& file() const { return file_; }
  /// Makes a further connection of the same writer, on any thread.
  using Join = std::function<Result<std::unique_ptr<Database>>()>;
  [[nodiscard]] Join joiner() const;
  [[nodiscard]] StatementQueue& deferred() { return deferred_; }
  [[nodiscard]] ObjectStore& object_store() { return *objects_; }
  [[nodiscard]] bool has_objects() const { return has_objects_; }
  [[nodiscard]] StatementWatch& watch() { return watch_; }
  /// For a server's own connection, which is watched from then on.
  void before_statements(Prologue prologue);
  /// Fails as running it with so many arguments would, if that needs no rows to show.
  void check_compiles(std::string_view sql, int arguments);
  /// Runs the statements among StatementFields, with no such preparation. It adds their texts to
  /// `texts`. `is_skipped`, if any, is asked for each in turn.
  void run_encoded(std::string_view fields, std::vector<std::string_view>& texts,
                   const std::function<bool()>& is_skipped = nullptr);
  /// Of all that the query finds, in whatever order.
  [[nodiscard]] std::uint64_t hash_rows(std::string_view query);
  /// Statements ask it now and then, and fail if it is true.
  void give_up_when(std::function<bool()> condition);
  void fail_with(Error error) {
    if (!failure_ || failure_->code == ENOSPC) failure_ = std::move(error);
  }
  /// If the folder is a copy of a replicated volume, it is also marked as needing a seeding.
  void fail_as_damaged(std::string message,
                       copies::Verdict verdict = copies::Verdict::damaged_rows);
  /// The failure is that its rows are damaged, and not that the disk has failed to read them.
  [[nodiscard]] bool has_failed_a_check() const { return failure_ && has_failed_a_check_; }
  void roll_back();
  void note_undo();
  /// The log is long enough for one; and so long that calls had better wait for one.
  [[nodiscard]] bool wants_checkpoint() const;
  [[nodiscard]] bool needs_checkpoint() const;
  /// Gives a checkpoint that has a connection of its own, and may run on any thread.
  [[nodiscard]] std::function<Result<>()> checkpoint_apart();
  /// Moves the log's pages into the main file, between transactions.
  Result<> checkpoint(Log log = Log::reused);
  void skip_checkpoint_at_close();
  /// Between transactions, with nothing deferred.
  void vacuum();
  [[nodiscard]] bool has_logged_pages() const { return log_pages_ > 0; }
  /// Takes now the space that the log's index can come to need. A commit that failed to get it
  /// would be durable already, and would stop the server.
  void reserve_log_index();
  /// Between transactions. If the pages have no seals (seal_vfs.h), it has SQLite check the whole
  /// database, and then rewrites it with them, if the disk has room for that.
  Result<> seal(std::uint64_t free_bytes);
  /// As of the last statement.
  [[nodiscard]] bool has_seals();
  /// Its path no longer leads to the file that it has open.
  [[nodiscard]] bool has_moved();
  /// Fails if an older file has been copied over it.
  Result<> check_main_file();
  [[nodiscard]] bool lacks_seal_table();
  /// For the only connection that writes, between transactions: seal_table.h.
  Result<> recover_seals();
  /// Once in each transaction that writes: commit_count.h.
  void count_commit();
  /// Moves the main file on, so that no later log fits a copy of it as it is now. Such a mix would
  /// hold the latest commit, and pass for current, beside old copies of the folder's other files.
  Result<> leave_backups_behind();
  /// While the result lasts, a commit is written and not synced: seal_vfs.h.
  [[nodiscard]] Hold leave_commit_unsynced();
  /// Makes durable whatever an earlier writer has left in the two logs.
  Result<> sync_logs() const;
  /// For a reader. Begins a transaction that sees just what the main file has, and keeps that file
  /// as it is. Returns its size, or fails with EBUSY if a writer or an older reader is in the way.
  Result<std::uint64_t> freeze_main_file();
  /// Whole pages of that, each checked.
  Result<std::string> read_main_file(std::uint64_t offset, std::size_t size);

 private:
  struct Prepared {
    sqlite3_stmt* statement = nullptr;
    bool is_logged = false;
  };

  Database(sqlite3* connection, Path file);

  static Result<std::unique_ptr<Database>> connect(const Path& file, Mode mode);
  Result<std::unique_ptr<Database>> copy_to_memory();
  Result<> copy_pages(sqlite3* from, sqlite3* to);
  Result<> check_log();
  void report_unsound_page();
  std::int32_t commit_count();
  std::int64_t size_bytes();
  sqlite3_file* main_file();
  sqlite3_file* log_file();
  sqlite3_stmt* compile(std::string_view sql);
  /// The same, once the deferred statements that it could see have run.
  Prepared prepare(std::string_view sql);
  /// Resets the statement when it returns false.
  bool step(sqlite3_stmt* statement);
  void check(int code);
  /// That statement from a log has just failed.
  void on_failed_redo(std::string_view sql);
  [[nodiscard]] std::int64_t changed_rows() const;

  void bind(sqlite3_stmt* statement, int index, std::int64_t number);
  void bind(sqlite3_stmt* statement, int index, std::string_view text);
  void bind(sqlite3_stmt* statement, int index, Blob blob);

  static std::int64_t stored(std::int64_t number) { return number; }
  static std::string_view stored(std::string_view text) { return text; }
  static Blob stored(Blob blob) { return blob; }
  template <typename Tag>
  static std::int64_t stored(Id<Tag> id) {
    return id.value();
  }
  template <typename Tag>
  static Blob stored(const Uid<Tag>& id) {
    return {{reinterpret_cast<const char*>(&id), sizeof id}};
  }

  static std::int64_t number_at(sqlite3_stmt* statement, int index);
  static std::string_view bytes_at(sqlite3_stmt* statement, int index);
  template <typename Column>
  static Column column(sqlite3_stmt* statement, int index) {
    if constexpr (requires { Column::parse(""); }) {
      return Column::parse(bytes_at(statement, index)).value_or(Column{});
    } else if constexpr (std::constructible_from<Column, std::string_view>) {
      return Column(bytes_at(statement, index));
    } else {
      return static_cast<Column>(number_at(statement, index));
    }
  }

  sqlite3* connection_;
  Path file_;
  /// Each key views one of `texts_`.
  std::unordered_map<std::string_view, sqlite3_stmt*> statements_;
  std::list<std::string> texts_;
  std::optional<Error> failure_;
  /// It is the statement's own, and would come again on any disk.
  bool is_failure_of_sql_ = false;
  bool has_failed_a_check_ = false;
  StatementWatch watch_;
  std::shared_ptr<MainFileWatch> main_file_watch_;
  int log_pages_ = 0;
  StatementQueue deferred_;
  bool ignores_deferred_ = false;
  /// Of the statement that is about to be prepared.
  bool wants_one_row_ = false;
  Prologue prologue_;
  std::vector<std::function<void()>> forgetters_;
  std::function<bool()> gives_up_;
  std::unique_ptr<ObjectStore> objects_;
  bool has_objects_ = false;
};

}  // namespace perdure::kit::sqlite
