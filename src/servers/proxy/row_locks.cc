#include "servers/proxy/row_locks.h"

#include <algorithm>

namespace perdure::servers::proxy {
namespace {

/// The mark is sent with each answer.
constexpr int noted_tables_max = 64;

/// The OIDs and full names of the tables named $1, and of their partitions.
constexpr const char* named_tables = R"(
    SELECT c.oid, c.oid::regclass FROM pg_class AS named
      LEFT JOIN pg_partition_tree(CASE named.relkind WHEN 'p' THEN named.oid END) ON true
      JOIN pg_class AS c ON c.oid = coalesce(relid, named.oid)
    WHERE named.relname = $1 AND c.relkind = 'r' AND has_table_privilege(c.oid, 'SELECT')
      AND has_schema_privilege(c.relnamespace, 'USAGE'))";

/// A rollback to a savepoint drops the lock, but not the counts.
constexpr const char* own_changes = R"(
    SELECT DISTINCT relation FROM pg_locks JOIN pg_class ON oid = relation
    WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relkind = 'r' AND oid >= 16384
      AND (pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) > 0
           OR NOT current_setting('track_counts')::bool))";

/// No index leads from a transaction to its rows, so a look reads the whole table.
Result<Rows> look(Backend& backend, const Command& command) {
  Rows rows;
  TRY(backend.run_aside({{"client_encoding", "SQL_ASCII"},
                         {"jit", "off"},
                         {"lock_timeout", "1s"},
                         {"row_security", "off"},
                         {"search_path", "pg_catalog"},
                         {"statement_timeout", "10s"}},
                        [&]() -> Result<> {
                          rows = TRY(backend.run(command));
                          return {};
                        }));
  return rows;
}

/// Those of the rows at `addresses` that are visible, or those that are not.
Result<std::string> filter(Backend& backend, const std::string& table, const std::string& addresses,
                           bool are_visible) {
  const std::string sql = fmt::format(
      "SELECT ARRAY(SELECT unnest($1::tid[]) {} SELECT ctid FROM ONLY {} WHERE ctid = ANY ($1))",
      are_visible ? "INTERSECT" : "EXCEPT", table);
  return TRY(look(backend, {sql, {addresses}})).at(0).at(0);
}

}  // namespace

void RowLocks::expect(const Traits& statement, Mark& mark) {
  if (!statement.has(Deed::changes_rows)) return;
  for (const auto& [name, schema] : statement.tables_written) {
    if (is_ascii(name) && mark.changed_tables_size() < noted_tables_max &&
        std::ranges::count(mark.changed_tables(), name) == 0) {
      mark.add_changed_tables(name);
    }
  }
}

Result<> RowLocks::note_locked_rows(Backend& idle, const Mark& mark, const std::string& rivals) {
  if (rivals == "{}") return {};
  for (const std::string& name : mark.changed_tables()) {
    const auto noted = [&]() -> Result<> {
      for (const Row& table : TRY(look(idle, {named_tables, {name}}))) {
        const std::string sql = fmt::format(
            "SELECT ARRAY(SELECT ctid FROM ONLY {} WHERE xmax = ANY ($1::xid[]))", table.at(1));
        const Rows found = TRY(look(idle, {sql, {rivals}}));
        locked_[table.at(0)] = found.at(0).at(0);
      }
      return {};
    }();
    // The look after the redo meets the same obstacle, if the table matters.
    if (!noted && noted.error().code != rejected) return noted;
  }
  return {};
}

Result<Rows> RowLocks::changed_tables(Backend& redo) { return look(redo, {own_changes}); }

// The redo has replaced the rows that it no longer sees, and that `idle` sees before and after.
Result<bool> RowLocks::has_rival_had_any(Backend& redo, Backend& idle, const std::string& table,
                                         const std::string& rivals) const {
  const Rows known =
      TRY(look(idle, {"SELECT oid::regclass FROM pg_class WHERE oid = $1", {table}}));
  // The redo itself has made it.
  if (known.empty()) return false;
  const std::string& name = known[0].at(0);
  const Command touched{fmt::format("SELECT ARRAY(SELECT ctid FROM ONLY {} WHERE xmax <> 0 AND "
                                    "(xmin = ANY ($1::xid[]) OR ctid = ANY ($2::tid[])))",
                                    name),
                        {rivals, locked_.contains(table) ? locked_.at(table) : "{}"}};
  const std::string suspects = TRY(look(idle, touched)).at(0).at(0);
  if (suspects == "{}") return false;
  const std::string gone = TRY(filter(redo, name, suspects, false));
  return TRY(filter(idle, name, gone, true)) != "{}";
}

}  // namespace perdure::servers::proxy
