#include "servers/proxy/inspector.h"

namespace perdure::servers::proxy {
namespace {

/// Nothing cheap shows that another session has replaced a function.
constexpr Duration functions_age_max = 60s;

constexpr const char* own_locks = "pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid()";
constexpr const char* newest_function =
    "SELECT greatest((SELECT pg_catalog.max(oid) FROM pg_catalog.pg_proc), "
    "(SELECT pg_catalog.max(oid) FROM pg_catalog.pg_rewrite))";

enum Column : std::uint8_t {
  has_id,
  write_locks,
  advisory_locks,
  has_temporary,
  has_held_cursor,
  newest,
  session_user,
  current_user,
  isolation,
  read_only,
  deferrable,
  foreign_writes
};

}  // namespace

Result<> Inspector::read_functions() {
  // Objects below 16384 are PostgreSQL's own. A view or a rule counts if it calls set_config,
  // which is function 2078.
  const std::vector<Rows> found = TRY(backend_.run_all(
      {{newest_function},
       {"SELECT proname, body FROM pg_catalog.pg_proc, "
        "coalesce(pg_catalog.pg_get_function_sqlbody(oid), prosrc) AS body WHERE oid >= 16384 AND "
        "body ~* $1 UNION ALL SELECT '', pg_catalog.pg_get_ruledef(oid) FROM pg_catalog.pg_rewrite "
        "WHERE oid >= 16384 AND ev_action::pg_catalog.text LIKE '%:funcid 2078 %'",
        {R"(set_config|setseed|dblink|listen|notify|reset\s|set\s+(local\s|session\s|role\s|time\s|[\w"]+\.|\w+\s+to\s))"
         R"(|(^|[;'$]|begin|then|else|loop)\s*set\s)"}}}));
  newest_function_ = found[0].at(0).at(0);
  functions_read_at_ = std::chrono::steady_clock::now();
  functions_.clear();
  Traits all;
  for (const Row& row : found[1]) {
    const Traits traits = traits_of_body(row.at(1));
    functions_[row.at(0)].add(traits);
    all.add(traits);
  }
  settings_.learn(std::move(all.settings));
  return {};
}

Traits Inspector::with_functions(Traits traits) const {
  std::set<std::string> seen;
  while (!traits.calls.empty()) {
    const auto found = functions_.find(traits.calls.extract(traits.calls.begin()).value());
    if (found == functions_.end() || !seen.insert(found->first).second) continue;
    if (traits.refusal.empty() && !found->second.refusal.empty()) {
      traits.refusal = fmt::format("{}, in the function {}", found->second.refusal, found->first);
    }
    traits.add(found->second);
  }
  return traits;
}

Command Inspector::probe() {
  static const std::string sql = fmt::format(
      R"(SELECT pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL,
      pg_catalog.count(*) FILTER (WHERE locktype = 'relation' AND mode <> 'AccessShareLock'),
      pg_catalog.count(*) FILTER (WHERE locktype = 'advisory'), pg_catalog.pg_my_temp_schema() <> 0,
      EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable), ({}), session_user, current_user,
      pg_catalog.current_setting('transaction_isolation'),
      pg_catalog.current_setting('transaction_read_only'),
      pg_catalog.current_setting('transaction_deferrable'),
      pg_catalog.count(*) FILTER (WHERE mode = 'RowExclusiveLock' AND relation IN (
          SELECT ftrelid FROM pg_catalog.pg_foreign_table)) FROM {})",
      newest_function, own_locks);
  return {sql, {}, "session"};
}

Command Inspector::listening() {
  return {"SELECT FROM pg_catalog.pg_listening_channels()", {}, "listening"};
}

Result<Inspector::Findings> Inspector::judge(const Rows& probed) {
  const Row& row = probed.at(0);
  Findings findings{.is_read_only = row.at(read_only) == "on",
                    .session_user = row.at(session_user),
                    .current_user = row.at(current_user)};
  // A reader too has an ID, if it has asked for one.
  findings.has_written =
      row.at(has_id) == "t" && (!findings.is_read_only || row.at(write_locks) != "0");
  findings.begin = fmt::format("BEGIN ISOLATION LEVEL {}, READ {}, {}DEFERRABLE", row.at(isolation),
                               findings.is_read_only ? "ONLY" : "WRITE",
                               row.at(deferrable) == "on" ? "" : "NOT ");
  if (row.at(has_temporary) == "t")
    findings.refusal = "a temporary table or other temporary object";
  if (row.at(has_held_cursor) == "t") findings.refusal = "a cursor WITH HOLD";
  // The other server commits by itself, with no record.
  if (row.at(foreign_writes) != "0") findings.refusal = "a write to a foreign table";
  if (row.at(advisory_locks) != "0") {
    // pg_locks shows those of the session and of the transaction alike. This frees only the first.
    const std::vector<Rows> after =
        TRY(backend_.run_all({{"SELECT pg_catalog.pg_advisory_unlock_all()"}, probe()}));
    if (after[1].at(0).at(advisory_locks) != row.at(advisory_locks)) {
      findings.refusal = "a session lock (pg_advisory_lock)";
    }
  }
  if (row.at(newest) != newest_function_ || !functions_read_at_ ||
      std::chrono::steady_clock::now() - *functions_read_at_ > functions_age_max) {
    TRY(read_functions());
  }
  return findings;
}

}  // namespace perdure::servers::proxy
