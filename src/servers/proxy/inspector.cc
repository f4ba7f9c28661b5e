#include "servers/proxy/inspector.h"

#include <algorithm>

namespace perdure::servers::proxy {
namespace {

/// Objects below it are PostgreSQL's own.
constexpr std::uint64_t first_users_id = 16384;

constexpr const char* foreign_write = "a write to a foreign table";
constexpr const char* session_lock = "a session lock (pg_advisory_lock)";

constexpr const char* session_state = R"(
    SELECT pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL,
      pg_catalog.pg_my_temp_schema() <> 0 AND EXISTS (
        SELECT FROM pg_catalog.pg_depend WHERE refobjid = pg_catalog.pg_my_temp_schema()
          AND refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass),
      EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable), {}, session_user, current_user,
      pg_catalog.current_setting('transaction_isolation') NOT LIKE 'read %' OR
        EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE name NOT IN ('', 'perdure:')),
      pg_catalog.current_setting('transaction_read_only'))";
enum State : std::uint8_t {
  has_id,
  has_temporary,
  has_held_cursor,
  functions,
  session_user,
  current_user,
  holds_snapshot,
  read_only
};

/// `locks` gives a `mode` and a `relation`, which is NULL for an advisory lock. The LIMIT keeps the
/// planner to the index.
std::string described(std::string_view locks) {
  return fmt::format(R"(
      SELECT mode, relation, relkind, relpersistence,
             CASE WHEN relkind IN ('r', 'p', 'v', 'f') THEN {} END
      FROM ({}) AS locks LEFT JOIN LATERAL (
        SELECT relkind, relpersistence FROM pg_catalog.pg_class
        WHERE oid = relation AND relation >= {} LIMIT 1) AS class ON true)",
                     Code::relation_version, locks, first_users_id);
}
enum Lock : std::uint8_t { mode, relation, kind, persistence, version };

Command own_locks() {
  static const std::string sql = described(
      "SELECT mode, relation FROM pg_catalog.pg_locks "
      "WHERE pid = pg_catalog.pg_backend_pid() AND locktype IN ('relation', 'advisory')");
  return {sql, {}, "locks"};
}

/// The locks that a write to any table of this name would take. With no schema, it is taken for a
/// foreign table only if there is no other.
Command locks_to_write(const std::string& table, const std::string& schema) {
  static const std::string sql = described(R"(
      SELECT 'RowExclusiveLock' AS mode, coalesce(relid::oid, oid) AS relation
      FROM pg_class LEFT JOIN pg_partition_tree(CASE relkind WHEN 'p' THEN oid END) ON true
      WHERE relname = $1 AND CASE $2::name
        WHEN '' THEN relkind <> 'f' OR 'f' = ALL (SELECT relkind FROM pg_class WHERE relname = $1)
        ELSE relnamespace IN (SELECT oid FROM pg_namespace WHERE nspname = $2) END)");
  return {sql, {table, schema}, "table"};
}

bool is_advisory(const Row& lock) { return lock.at(relation).empty(); }

bool has_code(const Row& lock) {
  return !lock.at(kind).empty() && std::string_view("rpvf").contains(lock.at(kind));
}

/// TRUNCATE takes the second, as does a change of the definition.
bool may_write(const Row& lock) {
  return lock.at(mode) == "RowExclusiveLock" || lock.at(mode) == "AccessExclusiveLock";
}

bool keeps_session_lock(const Traits& traits) {
  return traits.has(Deed::locks_session) && !traits.has(Deed::unlocks_session);
}

}  // namespace

Result<std::string> read_begin(Backend& backend) {
  const std::vector<Rows> modes = TRY(backend.run_all({{"SHOW transaction_isolation"},
                                                       {"SHOW transaction_read_only"},
                                                       {"SHOW transaction_deferrable"}}));
  const auto value = [&](int index) { return modes[index].at(0).at(0); };
  return fmt::format("BEGIN ISOLATION LEVEL {}, READ {}, {}DEFERRABLE", value(0),
                     value(1) == "on" ? "ONLY" : "WRITE", value(2) == "on" ? "" : "NOT ");
}

std::vector<Command> Inspector::probes() {
  static const std::string sql = fmt::format(session_state, Code::functions_version);
  return {{sql, {}, "session"}, own_locks()};
}

Command Inspector::listening() {
  return {"SELECT FROM pg_catalog.pg_listening_channels()", {}, "listening"};
}

Result<> Inspector::judge_locks(const Rows& locks, Findings& findings) {
  std::map<std::string, std::string> versions;
  for (const Row& lock : locks) {
    if (has_code(lock)) versions[lock.at(relation)] = lock.at(version);
  }
  TRY(code_.refresh_relations(versions));
  Traits on_write;
  for (const Row& lock : locks) {
    findings.has_used_relations |= !lock.at(kind).empty();
    findings.has_used_unlogged |= lock.at(persistence) == "u";
    findings.has_used_sequence |= lock.at(kind) == "S" && may_write(lock);
    if (!has_code(lock)) continue;
    const Code::Relation& code = code_.relation(lock.at(relation));
    findings.by_relations.add(code_.with_callees(code.on_read));
    if (!may_write(lock)) continue;
    on_write.add(code.on_write);
    findings.at_commit.add(code_.with_callees(code.at_commit));
    findings.may_defer |= code.may_defer;
    findings.has_written_for_a_server |= code.is_a_servers;
    // The other server commits by itself, with no record.
    if (lock.at(kind) == "f" && lock.at(mode) == "RowExclusiveLock")
      findings.refusal = foreign_write;
  }
  on_write.note(Deed::writes, !on_write.calls.empty());
  on_write.note(Deed::copies, on_write.has(Deed::reads));
  findings.by_relations.add(code_.with_callees(std::move(on_write)));
  return {};
}

// Nothing but the COMMIT runs deferred triggers in PostgreSQL's order, so they are judged by their
// text, and by the code of the tables that they name.
Result<> Inspector::foresee_commit(Findings& findings) {
  Traits& late = findings.at_commit;
  for (decltype(late.tables_written) seen; seen != late.tables_written;) {
    std::vector<Command> commands;
    for (const auto& table : late.tables_written) {
      if (seen.insert(table).second) commands.push_back(locks_to_write(table.first, table.second));
    }
    Findings further;
    for (const Rows& locks : TRY(backend_.read_catalog(commands))) TRY(judge_locks(locks, further));
    late.add(further.by_relations);
    findings.has_used_unlogged |= further.has_used_unlogged;
    findings.has_written_for_a_server |= further.has_written_for_a_server;
    if (!further.refusal.empty()) findings.refusal = further.refusal;
  }
  findings.by_relations.add(late);
  if (keeps_session_lock(late)) findings.refusal = session_lock;
  if (late.has(Deed::leaves_state)) {
    findings.refusal = "a temporary table, a cursor WITH HOLD or PREPARE in a deferred trigger";
  }
  return {};
}

Result<Inspector::Findings> Inspector::judge(std::span<const Rows> probed, const Traits& shown) {
  const Row& state = probed[0].at(0);
  Rows locks = probed[1];
  TRY(code_.refresh_functions(state.at(functions)));
  Traits called = code_.with_callees(shown);
  Findings findings{.advisory_locks = std::erase_if(locks, is_advisory),
                    .is_read_only = state.at(read_only) == "on",
                    .holds_snapshot = state.at(holds_snapshot) == "t",
                    .session_user = state.at(session_user),
                    .current_user = state.at(current_user)};
  TRY(judge_locks(locks, findings));
  TRY(foresee_commit(findings));
  called.add(findings.by_relations);

  const auto holds = [&](const auto& test) { return std::ranges::any_of(locks, test); };
  // A reader too has an ID, if it has asked for one. A change of the catalog keeps no such lock.
  findings.has_written =
      state.at(has_id) == "t" &&
      (!findings.is_read_only || called.has(Deed::sets_modes_after_query) ||
       holds([](const Row& lock) { return lock.at(mode) != "AccessShareLock"; }));
  if ((called.has(Deed::truncates) || called.has(Deed::runs_data)) &&
      holds([](const Row& lock) { return lock.at(kind) == "f" && may_write(lock); })) {
    findings.refusal = foreign_write;
  }
  if (state.at(has_temporary) == "t")
    findings.refusal = "a temporary table or other temporary object";
  if (state.at(has_held_cursor) == "t") findings.refusal = "a cursor WITH HOLD";
  return findings;
}

// pg_locks shows those of the session and of the transaction alike, and one that is held both ways
// only once.
Result<> Inspector::check_session_locks(Findings& findings, const Traits& called) {
  if (findings.advisory_locks == 0) return {};
  const std::vector<Rows> after =
      TRY(backend_.run_all({{"SELECT pg_catalog.pg_advisory_unlock_all()"}, own_locks()}));
  if (std::cmp_not_equal(std::ranges::count_if(after[1], is_advisory), findings.advisory_locks) ||
      keeps_session_lock(called)) {
    findings.refusal = session_lock;
  }
  return {};
}

}  // namespace perdure::servers::proxy
