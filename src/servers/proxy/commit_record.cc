#include "servers/proxy/commit_record.h"

#include "base/back_off.h"

namespace perdure::servers::proxy {
namespace {

/// A commit that a client has seen must outlast a crash of PostgreSQL.
constexpr const char* make_durable =
    "CASE pg_catalog.current_setting('synchronous_commit') WHEN 'off' "
    "THEN pg_catalog.set_config('synchronous_commit', 'on', true) END";
constexpr const char* own_user = "SET LOCAL SESSION AUTHORIZATION DEFAULT";
constexpr const char* own_role = "SET LOCAL ROLE NONE";

Result<> unless_rejected(const Result<Rows>& result) {
  if (result || result.error().code == rejected) return {};
  return std::unexpected(result.error());
}

}  // namespace

Result<CommitRecord> CommitRecord::open(Backend& backend, std::string session,
                                        std::string process) {
  CommitRecord record(backend, std::move(session), std::move(process));
  TRY(record.look());
  // A pooler makes up the process ID that it greets with.
  if (record.own_.pid() != std::to_string(backend.pid())) {
    return end_with(make_error(sqlstate::connection_rejected,
                               "Perdure's proxy must reach PostgreSQL itself, and not a pooler"));
  }
  if (record.has_table_) return record;
  // The role may lack the right, or another session may be quicker.
  if (!record.has_schema_) {
    TRY(unless_rejected(record.run_alone({"CREATE SCHEMA " + record.schema_})));
  }
  TRY(unless_rejected(record.run_alone(
      {fmt::format("CREATE TABLE {}.commits (session pg_catalog.uuid PRIMARY KEY, count bigint NOT "
                   "NULL, process pg_catalog.text NOT NULL) WITH (fillfactor = 20)",
                   record.schema_)})));
  TRY(record.look());
  return record;
}

Result<> CommitRecord::look() {
  const Rows rows = TRY(run_alone({R"(
      SELECT pid, extract(epoch FROM backend_start), session_user, quote_ident(session_user),
             quote_ident(schema), space.oid IS NOT NULL,
             EXISTS (SELECT FROM pg_class, pg_roles
                     WHERE relnamespace = space.oid AND relname = 'commits' AND relowner = usesysid
                       AND pg_roles.oid = nspowner AND (rolsuper OR nspowner = usesysid))
      FROM pg_stat_get_activity(pg_backend_pid()),
           CAST('perdure_' || session_user AS name) AS schema
           LEFT JOIN pg_namespace AS space ON nspname = schema)"}));
  const Row& row = rows.at(0);
  own_.set_pid(row.at(0));
  own_.set_started(row.at(1));
  user_ = row.at(2);
  role_ = row.at(3);
  schema_ = row.at(4);
  has_schema_ = row.at(5) == "t";
  has_table_ = row.at(6) == "t";
  return {};
}

Result<Rows> CommitRecord::run_alone(Command command) {
  const std::vector<Command> commands{{"BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE"},
                                      {own_user},
                                      {own_role},
                                      {"SET LOCAL statement_timeout = 0"},
                                      {"SET LOCAL search_path = pg_catalog"},
                                      std::move(command),
                                      {"COMMIT"}};
  Result<std::vector<Rows>> results = backend_->run_all(commands);
  if (!results && results.error().code == rejected) TRY(backend_->run({"ROLLBACK"}));
  return std::move(TRY(std::move(results)).at(commands.size() - 2));
}

Result<> CommitRecord::end_backend(const Mark::Backend& old, Mailbox& mailbox) {
  const Command terminate{
      "SELECT pg_terminate_backend(pid) FROM pg_stat_get_activity($1) "
      "WHERE extract(epoch FROM backend_start) = $2",
      {old.pid(), old.started()}};
  for (Duration waited{}; !TRY(run_alone(terminate)).empty();) {
    const Duration pause = back_off(waited, 2ms, 1s);
    TRY(mailbox.sleep(pause));
    waited += pause;
  }
  return {};
}

Result<std::uint64_t> CommitRecord::read() {
  if (!has_table_) return 0;
  // A commit that was ended while it waited for a standby is visible, though no standby may have
  // it. This one's own wait covers it.
  const Rows rows = TRY(run_alone(
      {fmt::format("UPDATE {}.commits SET count = count WHERE session = $1 RETURNING count, {}",
                   schema_, make_durable),
       {session_}}));
  return rows.empty() ? 0 : std::strtoull(rows[0].at(0).c_str(), nullptr, 10);
}

Result<std::vector<Command>> CommitRecord::writing(std::uint64_t count,
                                                   const std::string& session_user,
                                                   const std::string& current_user) const {
  if (!has_table_) {
    return std::unexpected(Error{
        rejected,
        make_error(sqlstate::insufficient_privilege,
                   fmt::format("Perdure records each commit in {}.commits, which this role does "
                               "not own and cannot create",
                               schema_),
                   fmt::format("Have the database's owner run: CREATE SCHEMA {} AUTHORIZATION {}",
                               schema_, role_))});
  }
  std::vector<Command> commands;
  if (session_user != user_) commands.push_back({own_user});
  if (session_user != user_ || current_user != user_) commands.push_back({own_role});
  // Unlike an UPDATE this takes no predicate lock, so serializable sessions do not conflict on it.
  commands.push_back(
      {fmt::format("INSERT INTO {}.commits VALUES ($1, $2, $3) ON CONFLICT (session) "
                   "DO UPDATE SET count = $2 RETURNING {}",
                   schema_, make_durable),
       {session_, std::to_string(count), process_},
       "record"});
  return commands;
}

Result<> CommitRecord::erase() {
  if (backend_->status() != Status::idle) TRY(backend_->run({"ROLLBACK"}));
  TRY(run_alone({fmt::format("DELETE FROM {}.commits WHERE session = $1", schema_), {session_}}));
  return {};
}

}  // namespace perdure::servers::proxy
