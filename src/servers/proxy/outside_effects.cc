#include "servers/proxy/outside_effects.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "servers/proxy/extensions.h"
#include "servers/proxy/stored_text.h"

namespace perdure::servers::proxy {
namespace {

/// The volatile built-in functions that stay in the database. Any other is taken to act outside,
/// as is one that reads a file, which may have been replaced by the time of a redo.
/// As a regular expression in the query, this took 15 ms of each login.
constexpr std::array harmless{"amvalidate",
                              "array_s*",
                              "clock_timestamp",
                              "curr*",
                              "cursor_to_xml*",
                              "gen_random_uuid",
                              "lastval",
                              "lo_[!ei]*",
                              "loread",
                              "lowrite",
                              "nextval",
                              "pg_*_pids",
                              "pg_*_size",
                              "pg_*_status",
                              "pg_*_version",
                              "pg_*advisory_*",
                              "pg_control_*",
                              "pg_current_*",
                              "pg_export_snapshot",
                              "pg_get_*",
                              "pg_hba_file_rules",
                              "pg_ident_file_mappings",
                              "pg_is_*",
                              "pg_jit_available",
                              "pg_last_*",
                              "pg_ls_?*dir",
                              "pg_notif*",
                              "pg_partition_*",
                              "pg_prepared_xact",
                              "pg_sequence_last_value",
                              "pg_show_*",
                              "pg_sleep*",
                              "pg_stat_clear_snapshot",
                              "pg_stat_get_*",
                              "pg_xact_*",
                              "random*",
                              "set_config",
                              "setseed",
                              "timeofday",
                              "txid_status",
                              "uuidv?"};
/// Those that run an argument as SQL.
constexpr std::array interpreters{"query_to_xml*", "ts_rewrite", "ts_stat"};

/// Name, OID, kind and body. Built-in functions are below 10000, and users' from 16384. Only a
/// volatile one may have effects.
constexpr const char* functions = R"sql(
    SELECT proname, oid, 'built in', ''
      FROM pg_catalog.pg_proc WHERE oid < 10000 AND provolatile = 'v'
        AND prorettype <> 'pg_catalog.trigger'::pg_catalog.regtype
        AND 'pg_catalog.internal'::pg_catalog.regtype <> ALL (proargtypes)
    UNION ALL SELECT proname, p.oid,
           CASE WHEN lanname IN ('sql', 'plpgsql') THEN 'text'
                WHEN lanname = 'internal' THEN 'acts' ELSE 'makes sql' END,
           {}
      FROM pg_catalog.pg_proc AS p JOIN pg_catalog.pg_language AS l ON l.oid = prolang
      WHERE p.oid >= 16384 AND CASE lanname
        WHEN 'internal' THEN provolatile = 'v' AND prokind = 'f'
        WHEN 'c' THEN probin ~ 'tablefunc|pgrouting|pgxml' ELSE true END)sql";

/// The names of the foreign tables, and of the relations through which one is used: its parents,
/// and those whose rules or policies name it. A read may make the other server do anything.
constexpr const char* foreign_relations = R"sql(
    WITH RECURSIVE uses (used, id) AS (
      SELECT inhrelid, inhparent FROM pg_catalog.pg_inherits
      UNION ALL SELECT refobjid, ev_class FROM pg_catalog.pg_depend
        JOIN pg_catalog.pg_rewrite AS r ON classid = r.tableoid AND objid = r.oid
      UNION ALL SELECT refobjid, polrelid FROM pg_catalog.pg_depend
        JOIN pg_catalog.pg_policy AS p ON classid = p.tableoid AND objid = p.oid),
    far (id) AS (
      SELECT ftrelid FROM pg_catalog.pg_foreign_table
      UNION SELECT uses.id FROM far JOIN uses ON used = far.id)
    SELECT relname FROM pg_catalog.pg_class JOIN far ON oid = id
    WHERE EXISTS (SELECT FROM pg_catalog.pg_foreign_table))sql";

/// Gives a row if some function can reach beyond the database, as those of dblink and PL/Python do.
/// A handler is not called from SQL.
constexpr const char* unconfined_function = R"sql(
    SELECT FROM pg_catalog.pg_proc AS p JOIN pg_catalog.pg_language AS l ON l.oid = prolang
    WHERE p.oid >= 16384 AND NOT lanpltrusted AND lanname <> 'internal' AND provolatile = 'v'
      AND prorettype::pg_catalog.regtype::pg_catalog.text NOT LIKE '%handler'
      AND NOT {}
    LIMIT 1)sql";

/// Gives a row if any object uses a function in $1. pg_depend leaves out PostgreSQL's own, in $2.
constexpr const char* hidden_use = R"sql(
    SELECT FROM pg_catalog.pg_depend
      WHERE refclassid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND refobjid = ANY ($1)
    UNION ALL SELECT FROM (
        SELECT oprcode::pg_catalog.oid FROM pg_catalog.pg_operator WHERE oid >= 16384
        UNION ALL SELECT castfunc FROM pg_catalog.pg_cast
        UNION ALL SELECT pg_catalog.unnest(ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn,
          aggminvtransfn, aggmfinalfn]) FROM pg_catalog.pg_aggregate) AS used (id)
      WHERE id = ANY ($2)
    UNION ALL SELECT FROM (
        SELECT ev_action FROM pg_catalog.pg_rewrite WHERE oid >= 16384
        UNION ALL SELECT polqual FROM pg_catalog.pg_policy
        UNION ALL SELECT polwithcheck FROM pg_catalog.pg_policy
        UNION ALL SELECT adbin FROM pg_catalog.pg_attrdef
        UNION ALL SELECT conbin FROM pg_catalog.pg_constraint
        UNION ALL SELECT tgqual FROM pg_catalog.pg_trigger
        UNION ALL SELECT typdefaultbin FROM pg_catalog.pg_type WHERE oid >= 16384
        UNION ALL SELECT proargdefaults FROM pg_catalog.pg_proc WHERE oid >= 16384) AS used (tree)
      WHERE tree::pg_catalog.text ~ (':funcid (' || pg_catalog.array_to_string($2, '|') || ') ')
    LIMIT 1)sql";

struct Function {
  std::string name;
  std::string id;
  Traits traits;
};

bool leads_to(const std::set<std::string>& functions, const Traits& traits) {
  return traits.has(Deed::acts_outside) || traits.has(Deed::makes_sql) ||
         std::ranges::any_of(traits.words,
                             [&](const auto& word) { return functions.contains(word); });
}

/// The functions and relations that may act outside, and the functions that name one.
struct Reach {
  Reach(const std::vector<Function>& all, const Rows& foreign) {
    for (const Row& row : foreign) names.insert({row.at(0), outline_of(row.at(0))});
    for (bool has_grown = true; std::exchange(has_grown, false);) {
      for (const auto& [name, id, traits] : all) {
        if (names.contains(id) || !leads_to(names, traits)) continue;
        names.insert({name, outline_of(name), id});
        ids.push_back(id);
        has_grown = true;
      }
    }
  }

  /// With their OIDs.
  std::set<std::string> names;
  std::vector<std::string> ids;
};

std::string array_of(const std::vector<std::string>& ids) {
  return fmt::format("{{{}}}", fmt::join(ids, ","));
}

}  // namespace

Result<OutsideEffects> OutsideEffects::read(Backend& backend) {
  const std::vector<Rows> found =
      TRY(backend.run_all({{fmt::format(functions, function_text())},
                           {fmt::format(unconfined_function, is_of_extension(confined_extensions))},
                           {foreign_relations}}));
  std::vector<Function> all;
  for (const Row& row : found[0]) {
    const auto fits = [&](const char* glob) { return ::fnmatch(glob, row.at(0).c_str(), 0) == 0; };
    std::string_view kind = row.at(2);
    if (kind == "built in") {
      if (std::ranges::any_of(harmless, fits)) continue;
      kind = std::ranges::any_of(interpreters, fits) ? "makes sql" : "acts";
    }
    Traits traits = kind == "text" ? traits_of_body(row.at(3)) : Traits{};
    traits.note(Deed::makes_sql, kind != "text");
    traits.note(Deed::acts_outside, kind == "acts");
    all.push_back({row.at(0), row.at(1), std::move(traits)});
  }

  OutsideEffects effects;
  Reach reach(all, found[2]);
  effects.functions_ = std::move(reach.names);
  const std::string every_id = array_of(reach.ids);
  std::erase_if(reach.ids, [](const std::string& id) { return std::stoul(id) >= 16384; });
  effects.is_everywhere_ =
      !found[1].empty() || !TRY(backend.run({hidden_use, {every_id, array_of(reach.ids)}})).empty();
  // Notes hold this digest, so its form stays as it is.
  effects.digest_ = hash64(
      effects.is_everywhere_ ? "" : fmt::format("true {}", fmt::join(effects.functions_, " ")));
  return effects;
}

bool OutsideEffects::may_follow_from(const Traits& statement) const {
  return is_everywhere_ || leads_to(functions_, statement);
}

}  // namespace perdure::servers::proxy
