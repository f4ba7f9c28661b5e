#include "servers/proxy/inspector.h"

#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>

namespace perdure::servers::proxy {
namespace {

/// Nothing cheap shows that another session has replaced a function.
constexpr Duration code_age_max = 60s;

constexpr const char* own_locks = "pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid()";
constexpr const char* newest_code = R"(SELECT greatest(
    (SELECT pg_catalog.max(oid) FROM pg_catalog.pg_proc),
    (SELECT pg_catalog.max(oid) FROM pg_catalog.pg_trigger),
    (SELECT pg_catalog.max(oid) FROM pg_catalog.pg_rewrite)))";

/// Objects below 16384 are PostgreSQL's own. Languages 12 and 13 are `internal` and C.
constexpr const char* function_bodies = R"(
    SELECT proname, coalesce(pg_catalog.pg_get_function_sqlbody(oid), prosrc), oid
    FROM pg_catalog.pg_proc WHERE oid >= 16384 AND prolang NOT IN (12, 13))";

/// What a read or a write of each relation runs, if that calls one of the functions in $1. Its name
/// is `#`, the relation's number, and `w` for a write.
constexpr const char* code_of_relations = R"sql(
    WITH notable AS (
      SELECT ids, ':funcid (' || pg_catalog.array_to_string(ids, '|') || ') ' AS call
      FROM CAST($1::pg_catalog.regproc[] AS pg_catalog.oid[]) AS ids)
    SELECT '#' || tgrelid || 'w', tgfoid::pg_catalog.regproc || '()'
      FROM pg_catalog.pg_trigger, notable WHERE tgfoid = ANY (ids)
    UNION ALL SELECT '#' || ev_class || CASE ev_type WHEN '1' THEN '' ELSE 'w' END,
                     pg_catalog.pg_get_ruledef(oid)
      FROM pg_catalog.pg_rewrite, notable WHERE oid >= 16384 AND ev_action::pg_catalog.text ~ call
    UNION ALL SELECT '#' || polrelid, pg_catalog.pg_get_expr(tree, polrelid)
      FROM pg_catalog.pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) AS both_ (tree), notable
      WHERE tree::pg_catalog.text ~ call
    UNION ALL SELECT '#' || adrelid || 'w', pg_catalog.pg_get_expr(adbin, adrelid)
      FROM pg_catalog.pg_attrdef, notable WHERE adbin::pg_catalog.text ~ call
    UNION ALL SELECT '#' || conrelid || 'w', pg_catalog.pg_get_constraintdef(oid)
      FROM pg_catalog.pg_constraint, notable WHERE conbin::pg_catalog.text ~ call)sql";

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
  foreign_writes,
  relations
};

/// Keeps the functions that have some trait, and those that lead to one.
void drop_plain(std::map<std::string, Traits>& functions) {
  std::map<std::string, Traits> kept;
  const auto is_kept = [&](const std::string& name) { return kept.contains(name); };
  const auto keep = [&](const auto& entry) {
    return (!entry.second.is_plain() || std::ranges::any_of(entry.second.calls, is_kept)) &&
           kept.insert(entry).second;
  };
  while (std::erase_if(functions, keep) > 0) {
  }
  functions = std::move(kept);
}

}  // namespace

Result<> Inspector::read_code() {
  const std::vector<Rows> found = TRY(backend_.run_all({{newest_code}, {function_bodies}}));
  effects_ = TRY(OutsideEffects::read(backend_));
  newest_code_ = found[0].at(0).at(0);
  code_read_at_ = std::chrono::steady_clock::now();
  code_.clear();
  for (const Row& row : found[1]) code_[row.at(0)].add(traits_of_body(row.at(1)));
  drop_plain(code_);

  std::vector<std::string> notable{"set_config", "setseed", "pg_notify"};
  for (const Row& row : found[1]) {
    if (code_.contains(row.at(0))) notable.push_back(row.at(2));
  }
  for (const Row& row :
       TRY(backend_.run({code_of_relations, {fmt::format("{{{}}}", fmt::join(notable, ","))}}))) {
    code_[row.at(0)].add(traits_of_body(row.at(1)));
  }

  Traits all;
  for (const auto& [name, traits] : code_) all.add(traits);
  for (auto& [name, traits] : code_) traits.words.clear();
  settings_.learn(std::move(all.settings));
  return {};
}

Traits Inspector::with_callees(Traits traits) const {
  std::set<std::string> seen;
  while (!traits.calls.empty()) {
    const auto found = code_.find(traits.calls.extract(traits.calls.begin()).value());
    if (found == code_.end() || !seen.insert(found->first).second) continue;
    const auto& [name, callee] = *found;
    if (traits.refusal.empty() && !callee.refusal.empty() && !name.starts_with('#')) {
      traits.refusal = fmt::format("{}, in the function {}", callee.refusal, name);
    }
    traits.add(callee);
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
          SELECT ftrelid FROM pg_catalog.pg_foreign_table)),
      pg_catalog.string_agg('#' || relation || CASE mode WHEN 'AccessShareLock' THEN ''
          ELSE ' #' || relation || 'w' END, ' ') FROM {})",
      newest_code, own_locks);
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
  boost::split(findings.relations, row.at(relations), boost::is_any_of(" "));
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
  if (row.at(newest) != newest_code_ || !code_read_at_ ||
      std::chrono::steady_clock::now() - *code_read_at_ > code_age_max) {
    TRY(read_code());
  }
  return findings;
}

}  // namespace perdure::servers::proxy
