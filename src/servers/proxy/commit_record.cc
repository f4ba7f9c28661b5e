#include "servers/proxy/commit_record.h"

#include <boost/algorithm/hex.hpp>
#include <sstream>

#include "base/back_off.h"
#include "base/random.h"

namespace perdure::servers::proxy {
namespace {

/// A commit that a client has seen must outlast a crash of PostgreSQL.
constexpr const char* make_durable =
    "CASE pg_catalog.current_setting('synchronous_commit') WHEN 'off' "
    "THEN pg_catalog.set_config('synchronous_commit', 'on', true) END";
constexpr const char* own_user = "SET LOCAL SESSION AUTHORIZATION DEFAULT";
constexpr const char* own_role = "SET LOCAL ROLE NONE";
constexpr std::size_t shared_digits = 24;
/// Twice the time that PostgreSQL's keepalives take to find a dead machine.
constexpr Duration other_site_patience = 60s;

/// Of every role. One that made the table too has restored a dump.
constexpr const char* noters_of_starts = R"(
    SELECT d.xmin FROM pg_description AS d JOIN pg_class AS c ON (c.tableoid, c.oid) = (classoid, objoid)
      JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE relname = 'commits' AND starts_with(nspname, 'perdure_') AND objsubid = 0
      AND NOT d.xmin = c.xmin)";

Result<> unless_rejected(const Result<Rows>& result) {
  if (result || result.error().code == rejected) return {};
  return std::unexpected(result.error());
}

}  // namespace

Result<CommitRecord> CommitRecord::open(Backend& backend, std::string session, std::string process,
                                        Upstream& upstream) {
  CommitRecord record(backend, std::move(session), std::move(process), upstream);
  record.own_.set_site(upstream.site());
  TRY(record.look());
  // A pooler makes up the process ID that it greets with.
  if (record.own_.pid() != std::to_string(backend.pid())) {
    return end_with(make_error(sqlstate::connection_rejected,
                               "Perdure's proxy must reach PostgreSQL itself, and not a pooler"));
  }
  return record;
}

Result<> CommitRecord::make_table() {
  if (has_table_) return {};
  // The role may lack the right, or another session may be quicker.
  if (!has_schema_) TRY(unless_rejected(run_alone({"CREATE SCHEMA " + schema_})));
  TRY(unless_rejected(run_alone(
      {fmt::format("CREATE TABLE {}.commits (session pg_catalog.uuid PRIMARY KEY, count bigint NOT "
                   "NULL, process pg_catalog.text NOT NULL) WITH (fillfactor = 20)",
                   schema_)})));
  return look();
}

Result<> CommitRecord::look() {
  const Rows rows = TRY(run_alone({R"(
      SELECT pid, extract(epoch FROM backend_start), session_user, quote_ident(session_user),
             quote_ident(schema), space.oid IS NOT NULL,
             EXISTS (SELECT FROM pg_class, pg_roles
                     WHERE relnamespace = space.oid AND relname = 'commits' AND relowner = usesysid
                       AND pg_roles.oid = nspowner AND (rolsuper OR nspowner = usesysid)),
             (SELECT obj_description(oid, 'pg_class') FROM pg_class
              WHERE relnamespace = space.oid AND relname = 'commits')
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
  starts_ = row.at(7);
  return {};
}

Result<Rows> CommitRecord::run_alone(Backend& backend, Command command) {
  const std::vector<Command> commands{{"BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE"},
                                      {own_user},
                                      {own_role},
                                      {"SET LOCAL statement_timeout = 0"},
                                      {"SET LOCAL search_path = pg_catalog"},
                                      {fmt::format("SELECT {}", make_durable)},
                                      std::move(command),
                                      {"COMMIT"}};
  Result<std::vector<Rows>> results = backend.run_all(commands);
  if (!results && results.error().code == rejected) TRY(backend.run({"ROLLBACK"}));
  return std::move(TRY(std::move(results)).at(commands.size() - 2));
}

std::string CommitRecord::new_key() const {
  return session_.substr(0, shared_digits) + boost::algorithm::hex_lower(random_bytes(4));
}

// The program keeps the ID, so it is not trusted to be digits.
std::string CommitRecord::is_own_row() const {
  std::string start = session_.substr(0, shared_digits);
  std::erase_if(start, [](unsigned char letter) { return std::isxdigit(letter) == 0; });
  return fmt::format("session BETWEEN '{0}00000000' AND '{0}ffffffff'", start);
}

Result<> CommitRecord::await_end(const Mark::Backend& backend, Mailbox& mailbox) {
  const bool is_ours = backend.site().empty() || backend.site() == own_.site();
  const auto find = [&](const char* action) {
    return run_alone({fmt::format("SELECT {} FROM pg_stat_get_activity($1) "
                                  "WHERE extract(epoch FROM backend_start) = $2",
                                  action),
                      {backend.pid(), backend.started()}});
  };
  Hold counted;
  for (Duration waited{}; !TRY(find("")).empty();) {
    std::string why;
    if (is_ours) {
      // A host may deny the function. The backend still ends once it finds its connection gone.
      const Result<Rows> ended = find("pg_terminate_backend(pid)");
      TRY(unless_rejected(ended));
      if (!ended) why = field_of(ended.error().message, Field::message);
    } else {
      why = fmt::format(
          "the session is still running in the site {}; give a restored copy a database of its own",
          backend.site());
      if (waited > other_site_patience) return fail(EBUSY, "{}", why);
    }
    if (!counted && !why.empty()) counted = upstream_->note_wait(mailbox, why, waited);
    const Duration pause = back_off(waited, 2ms, 1s);
    TRY(mailbox.sleep(pause));
    waited += pause;
  }
  return {};
}

Result<> CommitRecord::end_backend(const Mark::Backend& old, Mailbox& mailbox) {
  TRY(await_end(old, mailbox));
  if (!has_table_ || old.site() == own_.site()) return {};
  for (const Row& row :
       TRY(run_alone({fmt::format("SELECT -count, process FROM {}.commits WHERE {} AND count < 0",
                                  schema_, is_own_row())}))) {
    Mark::Backend later;
    later.set_pid(row.at(0));
    std::istringstream(row.at(1)) >> *later.mutable_started() >> *later.mutable_site();
    if (later.site() != own_.site()) TRY(await_end(later, mailbox));
  }
  return {};
}

Result<std::uint64_t> CommitRecord::read() {
  if (!has_table_) return 0;
  const Rows rows = TRY(run_alone(
      {fmt::format("SELECT sum(count), sum(count) FILTER (WHERE session <> $1) FROM {}.commits "
                   "WHERE {} AND count > 0",
                   schema_, is_own_row()),
       {session_}}));
  counted_apart_ = number_in(rows.at(0).at(1));
  return number_in(rows[0][0]);
}

Result<bool> CommitRecord::has_committed(const Mark& mark, Mailbox& mailbox) {
  TRY(end_backend(mark.backend(), mailbox));
  const std::uint64_t count = TRY(read());
  if (count == mark.commits()) return false;
  if (count == mark.commits() + 1 && mark.has_commit()) return true;
  if (count == 0) {
    return fail(EIO,
                "the database has no record of this session's {} commits. Either the program was "
                "restored from a backup and had since closed this connection, or the database has "
                "lost them. Check the data before you repeat any work",
                mark.commits());
  }
  return end_with(make_error(
      sqlstate::connection_failure,
      fmt::format("this session has made {} commits, but the database has {}: {}", mark.commits(),
                  count,
                  count < mark.commits() ? "it is an older backup, or a standby that was behind"
                                         : "the program was restored from an older backup")));
}

// A commit that was ended while it waited for a standby is visible, though no standby may have it.
// This one's own wait covers it.
Result<> CommitRecord::sign(bool drops_older) {
  if (!has_table_) return {};
  TRY(run_alone(
      {fmt::format("WITH older AS (DELETE FROM {0}.commits WHERE {1} AND count < 0 AND {2}) "
                   "INSERT INTO {0}.commits VALUES ($1, -pg_backend_pid(), $2)",
                   schema_, is_own_row(), drops_older),
       {new_key(), fmt::format("{} {} {}", own_.started(), own_.site(), process_)}}));
  return {};
}

Result<> CommitRecord::sign_patiently(Mailbox& mailbox) {
  Hold counted;
  for (Duration waited{};;) {
    Result<> tried = sign(false);
    if (tried || tried.error().code != rejected) return tried;
    const std::string why(field_of(tried.error().message, Field::message));
    if (!counted) counted = upstream_->note_wait(mailbox, why, waited);
    const Duration pause = back_off(waited, 20ms, 1s);
    TRY(mailbox.sleep(pause));
    waited += pause;
  }
}

Result<bool> CommitRecord::note_start(const std::string& time) {
  if (has_noted_start(time)) return true;
  if (!has_table_ || time.find_first_not_of("0123456789.") != std::string::npos) return false;
  const Result<Rows> noted = run_alone({fmt::format(R"(
      DO $$ DECLARE
        own text = format('%I.commits', ('perdure_' || session_user)::name);
        starts text;
      BEGIN
        SET LOCAL lock_timeout = '1s';
        SET LOCAL synchronous_commit = local;
        EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE', own);
        starts = coalesce(obj_description(own::regclass, 'pg_class'), 'Starts of PostgreSQL:');
        IF strpos(starts, ' {0};') = 0 THEN
          EXECUTE format('COMMENT ON TABLE %s IS %L', own, starts || ' {0};');
        END IF;
      END $$)",
                                                    time)});
  TRY(unless_rejected(noted));
  return noted.has_value();
}

Result<std::string> CommitRecord::signatures(Backend& idle) const {
  const std::string signers =
      has_table_ ? fmt::format("UNION ALL SELECT xmin FROM {}.commits WHERE count < 0", schema_)
                 : "";
  const Command list{fmt::format("SELECT ARRAY({} {})", noters_of_starts, signers)};
  return TRY(run_alone(idle, list)).at(0).at(0);
}

Result<std::vector<Command>> CommitRecord::writing(std::uint64_t count,
                                                   const Writer& writer) const {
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
  const bool is_other_user = writer.session_user != user_;
  const bool is_other_role = writer.current_user != writer.session_user;
  if (is_other_user) commands.push_back({own_user});
  if (is_other_user || is_other_role) commands.push_back({own_role});
  const bool is_apart = writer.has_imported_snapshot;
  // Unlike an UPDATE this takes no predicate lock, so serializable sessions do not conflict on it.
  commands.push_back(
      {fmt::format("INSERT INTO {}.commits VALUES ($1, 1, $3) ON CONFLICT (session) "
                   "DO UPDATE SET count = commits.count + 1 RETURNING 1 / (count = $2)::int, {}",
                   schema_, make_durable),
       {is_apart ? new_key() : session_, std::to_string(is_apart ? 1 : count - counted_apart_),
        process_},
       "record"});
  // Deferred triggers have yet to run, as the client's role.
  const char* become = "SELECT pg_catalog.set_config($1, $2, true)";
  if (is_other_user) commands.push_back({become, {"session_authorization", writer.session_user}});
  if (is_other_role) commands.push_back({become, {"role", writer.current_user}});
  return commands;
}

Result<> CommitRecord::erase() {
  if (backend_->status() != Status::idle) TRY(backend_->run({"ROLLBACK"}));
  TRY(run_alone({fmt::format("DELETE FROM {}.commits WHERE {}", schema_, is_own_row())}));
  return {};
}

}  // namespace perdure::servers::proxy
