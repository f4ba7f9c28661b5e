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

/// For each foreign key to the table $1, a condition in SQL: the first write of `locker` has made a
/// row that refers to `parent`. The key's check leaves the same trace as FOR UPDATE does. But that
/// counts as a write, and so cannot have come before.
constexpr const char* references_by_locker = R"sql(
    SELECT format('EXISTS (SELECT FROM %s AS child WHERE child.xmin = locks.locker AND child.cmin = ''0'' AND %s)',
                  conrelid::regclass,
                  (SELECT string_agg(format('parent.%I = child.%I', p.attname, c.attname), ' AND ')
                   FROM unnest(confkey, conkey) AS pair (parents, childs)
                     JOIN pg_attribute AS p ON (p.attrelid, p.attnum) = (confrelid, parents)
                     JOIN pg_attribute AS c ON (c.attrelid, c.attnum) = (conrelid, childs)))
    FROM pg_constraint WHERE confrelid = $1 AND has_table_privilege(conrelid, 'SELECT')
      AND has_schema_privilege(connamespace, 'USAGE'))sql";

/// The redo has the row too, so a lock that is still held cannot be one that excludes it.
constexpr const char* is_locker_open =
    "EXISTS (SELECT FROM pg_locks WHERE transactionid = locks.locker AND mode = 'ExclusiveLock')";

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
            R"(SELECT coalesce(array_agg(ctid) FILTER (WHERE xmax = ANY ($1::xid[])), '{{}}'),
                      coalesce(array_agg(xmax) FILTER (WHERE xmax = ANY ($1)), '{{}}'), count(*)
               FROM ONLY {} WHERE xmax = ANY ($1) OR xmin = ANY ($1))",
            table.at(1));
        const Row found = TRY(look(idle, {sql, {rivals}})).at(0);
        traces_[table.at(0)] = {found.at(0), found.at(1), found.at(2) == "0"};
      }
      return {};
    }();
    // The look after the redo meets the same obstacle, if the table matters.
    if (!noted && noted.error().code != rejected) return noted;
  }
  return {};
}

bool RowLocks::was_untouched(const std::string& table) const {
  return traces_.contains(table) && traces_.at(table).is_untouched;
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
  const Traces traces = traces_.contains(table) ? traces_.at(table) : Traces{};
  const Command touched{fmt::format("SELECT ARRAY(SELECT ctid FROM ONLY {} WHERE xmax <> 0 AND "
                                    "(xmin = ANY ($1::xid[]) OR ctid = ANY ($2::tid[])))",
                                    name),
                        {rivals, traces.locked}};
  const std::string suspects = TRY(look(idle, touched)).at(0).at(0);
  if (suspects == "{}") return false;
  const std::string hidden = fmt::format(
      "SELECT ARRAY(SELECT unnest($1::tid[]) EXCEPT SELECT ctid FROM ONLY {} WHERE ctid = ANY "
      "($1))",
      name);
  const std::string gone = TRY(look(redo, {hidden, {suspects}})).at(0).at(0);
  if (gone == "{}") return false;
  std::string is_harmless = is_locker_open;
  for (const Row& key : TRY(look(idle, {references_by_locker, {table}})))
    is_harmless += " OR " + key.at(0);
  const Command had{fmt::format(R"(
      SELECT FROM ONLY {} AS parent
      WHERE parent.ctid = ANY ($1::tid[]) AND (parent.xmin = ANY ($2::xid[]) OR NOT EXISTS (
        SELECT FROM unnest($3::tid[], $4::xid[]) AS locks (address, locker)
        WHERE locks.address = parent.ctid AND ({})))
      LIMIT 1)",
                                name, is_harmless),
                    {gone, rivals, traces.locked, traces.lockers}};
  return !TRY(look(idle, had)).empty();
}

}  // namespace perdure::servers::proxy
