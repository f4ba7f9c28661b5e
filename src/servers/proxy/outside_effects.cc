#include "servers/proxy/outside_effects.h"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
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
      AND NOT EXISTS (
        SELECT FROM pg_catalog.pg_depend JOIN pg_catalog.pg_extension AS e ON e.oid = refobjid
        WHERE classid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND objid = p.oid
          AND deptype = 'e' AND extname IN (
            'amcheck', 'dict_int', 'insert_username', 'isn', 'lo', 'moddatetime', 'pg_buffercache',
            'pg_prewarm', 'pg_stat_statements', 'pg_trgm', 'pgcrypto', 'pgrouting', 'pgstattuple',
            'postgis', 'postgis_topology', 'postgres_fdw', 'tablefunc', 'unaccent', 'uuid-ossp',
            'vector'))
    LIMIT 1)sql";

/// Gives a row if SQL of the session's choice could act outside, as by calling a function in $2. It
/// has the rights of each role that the login can become. A function in $1 may lend it its owner's,
/// or its table's owner's if a foreign key's action fires it.
constexpr const char* rights = R"sql(
    WITH acting (id) AS (
      SELECT usesysid FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())
      UNION SELECT proowner FROM pg_catalog.pg_proc WHERE prosecdef AND oid = ANY ($1)
      UNION SELECT relowner FROM pg_catalog.pg_class AS c
        JOIN pg_catalog.pg_trigger ON tgrelid = c.oid JOIN pg_catalog.pg_constraint ON conrelid = c.oid
        WHERE tgfoid = ANY ($1) AND (confupdtype IN ('c', 'n', 'd') OR confdeltype IN ('c', 'n', 'd')))
    SELECT FROM acting, pg_catalog.pg_roles AS r
    WHERE pg_catalog.pg_has_role(id, r.oid, 'MEMBER') AND (
      rolsuper OR rolcreaterole OR rolreplication
      OR rolname IN ('pg_execute_server_program', 'pg_read_server_files', 'pg_write_server_files',
                     'pg_signal_backend')
      OR EXISTS (SELECT FROM pg_catalog.pg_foreign_table)
      OR EXISTS (
        SELECT FROM pg_catalog.pg_proc AS p
        WHERE p.oid = ANY ($2) AND pg_catalog.has_function_privilege(r.oid, p.oid, 'EXECUTE') AND (
          p.oid >= 16384 OR proacl IS NOT NULL OR (proname = 'pg_logical_emit_message'
            AND pg_catalog.current_setting('wal_level') = 'logical'))))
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

bool leads_to(const std::set<std::string>& functions, const Traits& traits, bool has_rights) {
  return traits.has(Deed::acts_outside) || (traits.has(Deed::makes_sql) && has_rights) ||
         std::ranges::any_of(traits.words,
                             [&](const auto& word) { return functions.contains(word); });
}

/// The functions and relations that may act outside, and the functions that name one.
struct Reach {
  Reach(const std::vector<Function>& all, const Rows& foreign, bool has_rights) {
    for (const Row& row : foreign) names.insert({row.at(0), outline_of(row.at(0))});
    for (bool has_grown = true; std::exchange(has_grown, false);) {
      for (const auto& [name, id, traits] : all) {
        if (names.contains(id) || !leads_to(names, traits, has_rights)) continue;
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
  const std::vector<Rows> found = TRY(backend.run_all(
      {{fmt::format(functions, function_text())}, {unconfined_function}, {foreign_relations}}));
  std::vector<Function> all;
  std::vector<std::string> built_in;
  for (const Row& row : found[0]) {
    const auto fits = [&](const char* glob) { return ::fnmatch(glob, row.at(0).c_str(), 0) == 0; };
    std::string_view kind = row.at(2);
    if (kind == "built in") {
      if (std::ranges::any_of(harmless, fits)) continue;
      kind = std::ranges::any_of(interpreters, fits) ? "makes sql" : "acts";
    }
    if (kind == "acts") built_in.push_back(row.at(1));
    Traits traits = kind == "text" ? traits_of_body(row.at(3)) : Traits{};
    traits.note(Deed::makes_sql, kind != "text");
    traits.note(Deed::acts_outside, kind == "acts");
    all.push_back({row.at(0), row.at(1), std::move(traits)});
  }

  OutsideEffects effects;
  Reach reach(all, found[2], true);
  effects.has_rights_ =
      !TRY(backend.run({rights, {array_of(reach.ids), array_of(built_in)}})).empty();
  if (!effects.has_rights_) reach = Reach(all, found[2], false);
  effects.functions_ = std::move(reach.names);
  const std::string every_id = array_of(reach.ids);
  std::erase_if(reach.ids, [](const std::string& id) { return std::stoul(id) >= 16384; });
  effects.is_everywhere_ =
      !found[1].empty() || !TRY(backend.run({hidden_use, {every_id, array_of(reach.ids)}})).empty();
  effects.digest_ =
      hash64(effects.is_everywhere_
                 ? ""
                 : fmt::format("{} {}", effects.has_rights_, fmt::join(effects.functions_, " ")));
  return effects;
}

bool OutsideEffects::may_follow_from(const Traits& statement) const {
  return is_everywhere_ || leads_to(functions_, statement, has_rights_);
}

}  // namespace perdure::servers::proxy
