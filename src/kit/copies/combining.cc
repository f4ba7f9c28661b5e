#include "kit/copies/combining.h"

#include <fmt/ranges.h>

#include "kit/sqlite/database.h"

namespace perdure::kit::copies {
namespace {

using sqlite::Database;

/// A transaction is held in memory.
constexpr std::int64_t step_rows_max = 1024;

class Combiner {
 public:
  explicit Combiner(Database& result) : db_(result) {}

  /// One whose schema is damaged, or that is at another record than the first, is left out.
  Result<> attach(const Path& file, const std::string& name) {
    db_.run("ATTACH ? AS " + name, file.native());
    const auto stamp = db_.row<std::uint64_t, std::uint64_t>(
        fmt::format("SELECT record, hash FROM {}.kit_copy", name));
    if (TRY(has_met_damage()) || !stamp) return {};
    if (!stamp_) stamp_ = stamp;
    if (stamp == stamp_) sources_.push_back(name);
    return {};
  }

  Result<> run() {
    if (sources_.empty()) return fail(EBADMSG, "the schema is damaged in every copy");
    const auto schema = [&](std::string_view condition) {
      return db_.rows<std::string, std::string>(fmt::format(
          "SELECT name, sql FROM {}.sqlite_schema WHERE name NOT LIKE 'sqlite_%' AND {}",
          sources_.front(), condition));
    };
    for (const auto& [table, sql] : schema("type = 'table'")) {
      db_.script(sql.c_str());
      TRY(copy_table(table));
    }
    if (db_.has_table("sqlite_sequence")) {
      db_.run("DELETE FROM main.sqlite_sequence");
      TRY(copy_table("sqlite_sequence"));
    }
    for (const auto& [name, sql] : schema("type != 'table'")) db_.script(sql.c_str());
    for (const std::string& source : sources_) db_.run("DETACH " + source);
    db_.count_commit();
    return db_.checkpoint(Database::Log::emptied);
  }

 private:
  /// In the order of its keys, from one source until that fails, and then from the next. A table
  /// with no key must come whole from one.
  Result<> copy_table(const std::string& table) {
    std::vector<std::string> key;
    db_.each<std::string>(
        R"(SELECT printf('"%w"', name) FROM pragma_table_info(?, 'main') WHERE pk ORDER BY pk)",
        [&](std::string column) { key.push_back(std::move(column)); }, table);
    TRY(db_.status());
    bool has_rows = false;
    for (std::size_t turn = 0, fruitless = 0; fruitless++ < sources_.size(); ++turn) {
      for (std::int64_t rows = key.empty() ? 1 : step_rows_max; rows > 0;) {
        std::string sql =
            fmt::format(R"(INSERT INTO main."{0}" SELECT * FROM {1}."{0}" WHERE true)", table,
                        sources_[turn % sources_.size()]);
        if (has_rows) {
          sql +=
              fmt::format(R"( AND ({0}) > (SELECT {0} FROM main."{1}" ORDER BY {2} DESC LIMIT 1))",
                          fmt::to_string(fmt::join(key, ", ")), table, fmt::join(key, " DESC, "));
        }
        if (!key.empty()) sql += fmt::format(" ORDER BY {} LIMIT {}", fmt::join(key, ", "), rows);
        db_.script(sql.c_str());
        const auto added = db_.value<std::int64_t>("SELECT changes()");
        if (TRY(has_met_damage())) {
          rows /= 2;
        } else if (key.empty() || added < rows) {
          return {};
        } else {
          has_rows = true;
          fruitless = 0;
        }
      }
    }
    return fail(EBADMSG, "the same rows of the table {} are damaged in every copy", table);
  }

  /// Since the last call.
  Result<bool> has_met_damage() {
    const Result<> status = db_.status();
    if (!status && status.error().code == ENOSPC) return std::unexpected(status.error());
    db_.roll_back();
    return !status;
  }

  Database& db_;
  std::vector<std::string> sources_;
  std::optional<std::tuple<std::uint64_t, std::uint64_t>> stamp_;
};

}  // namespace

Result<> combine_databases(std::span<const Path> damaged, const Path& result) {
  const auto database = TRY(Database::open(result, Database::Mode::read_write));
  Combiner combiner(*database);
  for (int number = 0; const Path& file : damaged) {
    TRY(combiner.attach(file, fmt::format("copy_{}", number++)));
  }
  return combiner.run();
}

}  // namespace perdure::kit::copies
