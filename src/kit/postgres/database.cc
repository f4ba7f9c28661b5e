#include "kit/postgres/database.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace perdure::kit::postgres {
namespace {

using external::Owner;

constexpr const char* kit_schema = R"(
  IF to_regnamespace('"{0}"') IS NULL THEN CREATE SCHEMA "{0}"; END IF;
  CREATE TABLE versions (owner text PRIMARY KEY, version bigint NOT NULL);
  CREATE TABLE kit_owner (epoch bigint NOT NULL, holder bigint NOT NULL, commits bigint NOT NULL);
  INSERT INTO kit_owner VALUES (0, 0, 0);
  CREATE TABLE kit_pages (key bytea PRIMARY KEY, value bytea NOT NULL)
    WITH (toast_tuple_target = 8160);
  ALTER TABLE kit_pages ALTER value SET STORAGE EXTERNAL;
  CREATE TABLE kit_audit (position bigint PRIMARY KEY, value bytea NOT NULL);
  CREATE FUNCTION kit_require(holds boolean, complaint text) RETURNS void LANGUAGE plpgsql AS
    $$ BEGIN IF holds IS NOT TRUE THEN RAISE EXCEPTION '%', complaint; END IF; END $$;
)";

// Setting synchronous_commit to its own value keeps a later reload from changing it. A plan is made
// once, perhaps while its tables are empty, so the planner is held to their indexes. The session
// of a machine that has lost power would take up a place for hours, unless it is probed. A pooled
// session may have another client's temporary tables, which come first unless the path names them.
constexpr const char* session_settings = R"(
  SELECT FROM (VALUES
    ('search_path', quote_ident($1) || ', pg_temp'),
    ('synchronous_commit', current_setting('synchronous_commit')),
    ('default_transaction_isolation', 'read committed'), ('client_min_messages', 'warning'),
    ('statement_timeout', '0'), ('lock_timeout', '0'), ('plan_cache_mode', 'force_generic_plan'),
    ('enable_seqscan', 'off'), ('enable_hashjoin', 'off'), ('enable_mergejoin', 'off'),
    ('jit', 'off'), ('tcp_keepalives_idle', '10'), ('tcp_keepalives_interval', '5'),
    ('tcp_keepalives_count', '4'), ('tcp_user_timeout', '30000'),
    ('enable_bitmapscan', 'off'), ('row_security', 'off')) AS settings (name, value)
  HAVING count(set_config(name, value, $2 = 1)) < 0)";

// A server that has vanished holds its place, and any locks, until TCP gives up on it.
constexpr const char* end_earlier_sessions = R"(
  SELECT pg_terminate_backend(pid) FROM pg_stat_activity
  WHERE application_name = current_setting('application_name') AND datname = current_database()
    AND usename = session_user AND pid <> pg_backend_pid())";

// A pooler lends its sessions to others, so only one that has long held the fence's lock is ended.
constexpr const char* end_stuck_transactions = R"(
  SELECT pg_terminate_backend(pid) FROM pg_stat_activity
  WHERE datname = current_database() AND usename = session_user AND pid <> pg_backend_pid()
    AND xact_start < now() - interval '5 s'
    AND pid IN (SELECT pid FROM pg_locks
                WHERE relation = to_regclass('kit_owner') AND mode = 'RowExclusiveLock'))";

// A table that is published can be updated only if it has a key, or this instead.
constexpr const char* allow_publication = R"(
  DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_class WHERE oid = 'kit_owner'::regclass AND relreplident = 'd'
                                      AND pg_has_role(relowner, 'USAGE')) THEN
      ALTER TABLE kit_owner REPLICA IDENTITY FULL;
    END IF;
  END $$)";

constexpr const char* fence_complaint = "another server has taken over, or the data was replaced";

constexpr const char* read_settings = R"(
  SELECT current_setting('fsync'), current_setting('synchronous_commit'),
         current_setting('synchronous_standby_names'), current_setting('server_encoding'),
         current_setting('full_page_writes'))";

/// Runs the statements, and then checks the settings that they were committed under, which a reload
/// can change at any time.
Result<> run_safely(Connection& connection, std::vector<Statement> statements) {
  statements.push_back({read_settings});
  const Row row = TRY(connection.run(statements)).back();
  const auto refuse = [&](std::string_view setting, int column) {
    return fail(external::refusal,
                "PostgreSQL has {0} = {1}, and so may lose confirmed writes; set {0} = on", setting,
                row.text(column));
  };
  if (row.text(0) != "on") return refuse("fsync", 0);
  if (row.text(4) != "on") return refuse("full_page_writes", 4);
  const std::string commit = row.text(1);
  const bool waits_for_standby = commit == "on" || commit == "remote_apply";
  if (commit == "off" || (!row.text(2).empty() && !waits_for_standby)) {
    return refuse("synchronous_commit", 1);
  }
  if (row.text(3) == "UTF8" || row.text(3) == "SQL_ASCII") return {};
  return fail(EINVAL, "the database's encoding is {}; create one with ENCODING UTF8", row.text(3));
}

/// A statement takes one command, and a block is one.
std::vector<Statement> creation_of(std::string_view owner, std::int64_t version,
                                   std::string_view schema) {
  return {{fmt::format("DO $schema$ BEGIN {} END $schema$", schema)},
          {"INSERT INTO versions VALUES ($1, $2) ON CONFLICT (owner) DO UPDATE SET version = $2",
           {Value::text(owner), Value::number(version)}}};
}

/// `rows` must find the owner's row.
Statement fence(std::string_view rows, std::vector<Value> arguments) {
  arguments.push_back(Value::text(fence_complaint));
  return {fmt::format("WITH found AS ({}) SELECT kit_require(count(*) = 1, ${}) FROM found", rows,
                      arguments.size()),
          std::move(arguments)};
}

std::vector<Value> values_of(const Owner& owner) {
  return {Value::number(owner.epoch), Value::number(owner.holder), Value::number(owner.commits)};
}

}  // namespace

Result<std::unique_ptr<Database>> Database::open(const std::string& url,
                                                 const std::string& server) {
  TRY(external::check_name(server));
  std::string schema = server;
  std::ranges::replace(schema, '-', '_');
  auto connection = TRY(Connection::open(url, "perdure " + server));
  TRY(connection->apply_settings({session_settings, {Value::text(schema)}}));
  TRY(run_safely(*connection, {}));
  const bool has_checksums =
      !TRY(connection->run({"SELECT WHERE current_setting('data_checksums') = 'on'"})).empty();
  std::unique_ptr<Database> database(new Database(std::move(connection), std::move(schema)));
  database->has_checksums_ = has_checksums;
  return database;
}

Result<std::int64_t> Database::check_tables(std::string_view owner, std::int64_t version,
                                            std::int64_t oldest) {
  // The search path passes over a schema that the role may not use, as if it were empty.
  const Statement find{"SELECT WHERE to_regclass(quote_ident($1) || '.versions') IS NOT NULL",
                       {Value::text(schema_)}};
  if (TRY(connection_->run(find)).empty()) return 0;
  const auto rows = TRY(
      connection_->run({"SELECT version FROM versions WHERE owner = $1", {Value::text(owner)}}));
  if (rows.empty()) return 0;
  const std::int64_t found = rows[0].number(0);
  if (found < oldest || found > version) TRY(external::check_format(owner, found, version));
  return found;
}

Result<> Database::declare(std::string_view owner, std::int64_t version, std::string_view schema,
                           const std::vector<const char*>& migrations) {
  const std::int64_t oldest = version - std::ssize(migrations);
  const std::int64_t found = TRY(check_tables(owner, version, oldest));
  if (found == version) return {};
  std::string script(found == 0 ? schema : "");
  for (std::int64_t at = std::max(found, oldest); at < version; ++at) {
    script += migrations[at - oldest];
  }
  if (found != 0) {
    spdlog::info("bringing the {} tables to format {}, which may read all their rows", owner,
                 version);
  }
  TRY(connection_->run(creation_of(owner, version, script),
                       found == 0 ? Connection::Patience::usual : Connection::Patience::endless));
  return {};
}

std::vector<Row> Database::query(const Statement& statement) {
  if (!transaction.status()) return {};
  return transaction.checked(connection_->run(statement));
}

Result<> Database::check_version(const std::string& owner, std::int64_t version) {
  TRY(check_tables(owner, version, 1));
  return {};
}

Result<Owner> Database::owner() {
  if (TRY(check_tables("kit", external::format, external::format)) == 0) return Owner{};
  const auto rows = TRY(connection_->run({"SELECT epoch, holder, commits FROM kit_owner"}));
  if (rows.size() != 1) return fail(external::outage, "{}.kit_owner has no owner", schema_);
  const auto site = TRY(connection_->run(
      {"SELECT version FROM versions WHERE owner = $1", {Value::text(external::token_row)}}));
  return Owner{rows[0].number(0), rows[0].number(1), rows[0].number(2),
               site.empty() ? 0 : site[0].number(0)};
}

Result<bool> Database::has_other_session() {
  constexpr const char* others = R"(
    SELECT FROM pg_stat_activity
    WHERE application_name = current_setting('application_name') AND datname = current_database()
      AND pid <> pg_backend_pid())";
  if (connection_->is_pooled()) return false;
  return !TRY(connection_->run({others})).empty();
}

// The update waits for the row's lock, which a commit holds from its first statement to its end.
Result<> Database::take_over(const Owner& from, const Owner& to) {
  std::vector<Statement> statements;
  if (from.epoch == 0) {
    statements = creation_of("kit", external::format, fmt::format(kit_schema, schema_));
  }
  statements.insert(statements.begin(),
                    {connection_->is_pooled() ? end_stuck_transactions : end_earlier_sessions});
  statements.push_back({allow_publication});
  std::vector<Value> arguments = values_of(to);
  arguments.push_back(Value::number(from.epoch));
  statements.push_back(fence(
      "UPDATE kit_owner SET epoch = $1, holder = $2, commits = $3 WHERE epoch = $4 RETURNING 1",
      std::move(arguments)));
  statements.push_back(
      {"INSERT INTO versions VALUES ($1, $2) ON CONFLICT (owner) DO UPDATE SET version = $2",
       {Value::text(external::token_row), Value::number(to.token)}});
  TRY(connection_->run(statements));
  return {};
}

std::vector<Statement> Database::checks(Statement fence) {
  std::vector<Statement> statements{std::move(fence)};
  if (give_checks_) std::ranges::move(give_checks_(), std::back_inserter(statements));
  return statements;
}

Result<> Database::confirm(const Owner& owner) {
  TRY(connection_->run(
      checks(fence("SELECT FROM kit_owner WHERE epoch = $1 AND holder = $2 AND commits = $3",
                   values_of(owner)))));
  return {};
}

Result<> Database::commit(const Owner& owner, const external::Changes& changes) {
  Array keys;
  Array values;
  Array erased;
  for (const auto& [key, value] : changes.pages) {
    (value ? keys : erased).add(Value::blob(key));
    if (value) values.add(Value::blob(*value));
  }
  if (!keys.empty()) {
    write({"INSERT INTO kit_pages SELECT * FROM unnest($1, $2)", {keys.value(), values.value()}});
  }
  if (!erased.empty()) write({"DELETE FROM kit_pages WHERE key = ANY($1)", {erased.value()}});

  Array positions;
  Array rows;
  for (const auto& [position, row] : changes.audit) {
    positions.add(Value::number(static_cast<std::int64_t>(position)));
    rows.add(Value::blob(row));
  }
  if (!rows.empty()) {
    write(
        {"INSERT INTO kit_audit SELECT * FROM unnest($1, $2)", {positions.value(), rows.value()}});
  }

  std::vector<Statement> statements =
      checks(fence("UPDATE kit_owner SET commits = commits + 1 "
                   "WHERE epoch = $1 AND holder = $2 AND commits = $3 RETURNING 1",
                   values_of(owner)));
  std::ranges::move(std::exchange(writes_, {}), std::back_inserter(statements));
  return run_safely(*connection_, std::move(statements));
}

Result<> Database::read_pairs(const std::string& sql, const Visit& visit) {
  for (const Row& row : TRY(connection_->run({sql}))) visit(row.columns[0], row.columns[1]);
  return {};
}

Result<> Database::read_pages(const Visit& visit) {
  return read_pairs("SELECT key, value FROM kit_pages", visit);
}

Result<> Database::read_audit(const Visit& visit) {
  return read_pairs("SELECT '', value FROM kit_audit", visit);
}

}  // namespace perdure::kit::postgres
