#include "servers/proxy/code.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <sstream>

#include "servers/proxy/extensions.h"
#include "servers/proxy/prepared.h"
#include "servers/proxy/stored_text.h"

namespace perdure::servers::proxy {
namespace {

/// Nothing cheap shows that a new trigger or view leads outside the database.
constexpr Duration age_max = 60s;
constexpr std::size_t relations_max = 10'000;

/// Objects below 16384 are PostgreSQL's own. Languages 12 and 13 are `internal` and C.
constexpr const char* function_bodies =
    "SELECT proname, {} FROM pg_proc AS p WHERE oid >= 16384 AND prolang NOT IN (12, 13)";

/// The functions that may read stored data though they have no SQL that shows it, and whether they
/// write it instead.
constexpr const char* opaque_functions = R"sql(
    SELECT proname, proname IN ('lo_from_bytea', 'lo_put', 'lowrite') FROM pg_proc
      WHERE proname IN ('cursor_to_xml', 'database_to_xml', 'database_to_xml_and_xmlschema',
                        'query_to_xml', 'query_to_xml_and_xmlschema', 'schema_to_xml',
                        'schema_to_xml_and_xmlschema', 'table_to_xml', 'table_to_xml_and_xmlschema',
                        'ts_rewrite', 'ts_stat', 'lo_get', 'loread', 'lo_from_bytea', 'lo_put', 'lowrite')
    UNION ALL SELECT proname, false FROM pg_proc AS p JOIN pg_language AS l ON l.oid = prolang
      WHERE p.oid >= 16384 AND lanname NOT IN ('internal', 'sql', 'plpgsql')
        AND (probin ~ 'tablefunc|pgrouting|pgxml' OR provolatile <> 'i' AND (lanname <> 'c' OR proretset)))sql";

/// The functions that may use what their extension keeps from call to call. PL/Python's SD is
/// mostly a cache of plans, which fills again.
constexpr const char* stateful_functions = R"sql(
    SELECT proname FROM pg_proc AS p JOIN pg_language AS l ON l.oid = prolang
    WHERE p.oid >= 16384 AND lanname NOT IN ('internal', 'sql', 'plpgsql') AND CASE
      WHEN lanname = 'c' THEN proname = 'isn_weak' OR provolatile <> 'i' AND NOT {}
      WHEN lanname ~ 'python|tcl' THEN prosrc ~ '\m[GS]D\M' AND prosrc !~ '(plpy.|spi_)prepare'
      WHEN lanname ~ 'perl' THEN prosrc ~ '_SHARED' AND prosrc !~ 'spi_prepare'
      ELSE provolatile <> 'i' END)sql";

/// The constants that stored expressions pass to current_setting, as decimal bytes after a header
/// of four. Unlike the text of an expression, this takes no lock.
constexpr const char* names_read = R"sql(
    SELECT DISTINCT (regexp_matches(
        tree::text, ':funcid (?:2077|3294) [^{]*\{CONST [^[}]*\[(?: \S+){4} ([^]]*)', 'g'))[1]
    FROM (SELECT ev_action FROM pg_rewrite WHERE oid >= 16384
          UNION ALL SELECT polqual FROM pg_policy UNION ALL SELECT polwithcheck FROM pg_policy
          UNION ALL SELECT adbin FROM pg_attrdef UNION ALL SELECT conbin FROM pg_constraint) AS stored (tree)
    WHERE tree::text ~ ':funcid (2077|3294) ')sql";

/// What each relation in $1 runs, and when.
std::string code_of_relations() {
  return fmt::format(
      R"sql(
    SELECT tgrelid, CASE WHEN NOT tgdeferrable THEN 'write' WHEN tgfoid < 16384 THEN 'check' ELSE 'commit' END,
           tgfoid::regproc || '()'
      FROM pg_trigger WHERE tgrelid = ANY ($1)
    UNION ALL SELECT ev_class, CASE ev_type WHEN '1' THEN 'read' ELSE 'write' END,
                     {} || CASE WHEN ev_action::text ~ '\{{NOTIFY' THEN 'NOTIFY' ELSE '' END
      FROM pg_rewrite WHERE ev_class = ANY ($1)
    UNION ALL SELECT polrelid, 'read', {}
      FROM pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) AS both_ (tree)
      WHERE polrelid = ANY ($1)
    UNION ALL SELECT adrelid, 'write', {} FROM pg_attrdef WHERE adrelid = ANY ($1)
    UNION ALL SELECT conrelid, 'write', {}
      FROM pg_constraint WHERE conrelid = ANY ($1) AND contype = 'c'
    UNION ALL SELECT oid, 'server', '' FROM pg_class WHERE oid = ANY ($1) AND relnamespace IN (
      SELECT pronamespace FROM pg_proc WHERE proname = 'kit_require'))sql",
      stored_text(
          "ev_action",
          "CASE ev_type WHEN '1' THEN pg_get_viewdef(ev_class) ELSE pg_get_ruledef(oid) END",
          "ev_class"),
      stored_text("tree", "pg_get_expr(tree, polrelid)", "polrelid"),
      stored_text("adbin", "pg_get_expr(adbin, adrelid)", "adrelid"),
      stored_text("conbin", "pg_get_constraintdef(oid)", "conrelid"));
}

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

Traits without_words(const std::string& body) {
  Traits traits = traits_of_body(body);
  traits.words.clear();
  return traits;
}

std::string name_from_bytes(const std::string& numbers) {
  std::istringstream stream(numbers);
  std::string name;
  for (int byte = 0; stream >> byte;) name += static_cast<char>(byte);
  return boost::to_lower_copy(name);
}

}  // namespace

// A row's xmin changes when it is replaced, and OIDs wrap round, so the largest OID would not do.
const char* const Code::functions_version = R"((
    SELECT pg_catalog.sum(xmin::pg_catalog.text::bigint) FROM pg_catalog.pg_proc WHERE oid >= 16384))";
const char* const Code::relation_version = R"((
    SELECT pg_catalog.sum(xmin::pg_catalog.text::bigint) FROM (
      SELECT xmin FROM pg_catalog.pg_trigger WHERE tgrelid = relation
      UNION ALL SELECT xmin FROM pg_catalog.pg_rewrite WHERE ev_class = relation
      UNION ALL SELECT xmin FROM pg_catalog.pg_policy WHERE polrelid = relation
      UNION ALL SELECT xmin FROM pg_catalog.pg_attrdef WHERE adrelid = relation
      UNION ALL SELECT xmin FROM pg_catalog.pg_constraint WHERE conrelid = relation) AS code))";

const char* const Code::servers_version = R"(
    WITH code AS (SELECT xmin, proname, pronamespace FROM pg_catalog.pg_proc WHERE oid >= 16384)
    SELECT pg_catalog.sum(parts.xmin::pg_catalog.text::bigint) FROM code AS kit, LATERAL (
      SELECT xmin FROM code WHERE pronamespace = kit.pronamespace
      UNION ALL SELECT xmin FROM pg_catalog.pg_namespace WHERE oid = kit.pronamespace
      UNION ALL SELECT xmin FROM pg_catalog.pg_class WHERE relnamespace = kit.pronamespace
      UNION ALL SELECT t.xmin FROM pg_catalog.pg_trigger AS t
        JOIN pg_catalog.pg_class AS c ON c.oid = tgrelid WHERE relnamespace = kit.pronamespace) AS parts
    WHERE kit.proname = 'kit_require')";

Result<> Code::read_functions() {
  std::vector<Rows> found;
  TRY(backend_.read_catalog([&]() -> Result<> {
    found = TRY(backend_.run_all(
        {{fmt::format("SELECT {}", functions_version)},
         {fmt::format(function_bodies, function_text())},
         {names_read},
         {opaque_functions},
         {fmt::format(stateful_functions, is_of_extension(stateless_extensions))}}));
    effects_ = TRY(OutsideEffects::read(backend_));
    return {};
  }));
  version_ = found[0].at(0).at(0);
  read_at_ = std::chrono::steady_clock::now();
  functions_.clear();
  for (const Row& row : found[1]) {
    const std::string& name = row.at(0);
    functions_[name].add(without_words(row.at(1)));
    if (!is_ascii(name)) functions_[outline_of(name)].calls.insert(name);
  }
  for (const Row& row : found[3])
    functions_[row.at(0)].note(row.at(1) == "t" ? Deed::writes : Deed::reads);
  for (const Row& row : found[4]) functions_[row.at(0)].note(Deed::uses_private_state);
  drop_plain(functions_);

  Traits all;
  for (const auto& [name, traits] : functions_) all.add(traits);
  for (const Row& row : found[2]) all.settings_read.insert(name_from_bytes(row.at(0)));
  if (dialect_of(backend_.parameters()).is_converted) refuse_unspellable_settings(all);
  settings_.learn(std::move(all));
  return {};
}

Result<> Code::refresh_functions(const std::string& version) {
  const bool is_fresh =
      version == version_ && read_at_ && std::chrono::steady_clock::now() - *read_at_ < age_max;
  return is_fresh ? Result<>{} : read_functions();
}

Result<> Code::refresh_relations(const std::map<std::string, std::string>& versions) {
  if (relations_.size() > relations_max) relations_.clear();
  std::vector<std::string> stale;
  for (const auto& [id, version] : versions) {
    const auto known = relations_.find(id);
    if (known == relations_.end() || known->second.version != version) stale.push_back(id);
  }
  if (stale.empty()) return {};
  const Command read{code_of_relations(), {fmt::format("{{{}}}", fmt::join(stale, ","))}};
  const Rows rows = TRY(backend_.read_catalog({read}))[0];
  for (const std::string& id : stale) relations_[id] = {versions.at(id)};
  for (const Row& row : rows) {
    Relation& relation = relations_.at(row.at(0));
    const std::string& when = row.at(1);
    const Traits traits = without_words(row.at(2));
    (when == "read" ? relation.on_read : relation.on_write).add(traits);
    if (when == "commit") relation.at_commit.add(traits);
    relation.may_defer |= when == "commit" || when == "check";
    relation.is_a_servers |= when == "server";
  }
  return {};
}

Traits Code::with_callees(Traits traits) const {
  Traits callees;
  callees.calls = std::exchange(traits.calls, {});
  for (std::set<std::string> seen; !callees.calls.empty();) {
    const auto found = functions_.find(callees.calls.extract(callees.calls.begin()).value());
    if (found == functions_.end() || !seen.insert(found->first).second) continue;
    const auto& [name, callee] = *found;
    if (callees.refusal.empty() && !callee.refusal.empty()) {
      callees.refusal = fmt::format("{}, in the function {}", callee.refusal, name);
    }
    callees.add(callee);
  }
  if (callees.is_plain()) return traits;
  if (dialect_of(backend_.parameters()).is_converted) refuse_unspellable_settings(callees);
  traits.add(callees);
  traits.note(Deed::copies, (callees.has(Deed::reads) && traits.has(Deed::writes)) ||
                                (callees.has(Deed::writes) && traits.has(Deed::reads)));
  return traits;
}

}  // namespace perdure::servers::proxy
