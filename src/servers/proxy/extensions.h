#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

/// What the proxy knows of PostgreSQL's extensions. It assumes the worst of any other.
namespace perdure::servers::proxy {

/// Their functions do nothing outside the database.
inline constexpr std::string_view confined_extensions = R"(
    'amcheck', 'dict_int', 'insert_username', 'isn', 'lo', 'moddatetime', 'pg_buffercache',
    'pg_prewarm', 'pg_stat_statements', 'pg_trgm', 'pgcrypto', 'pgrouting', 'pgstattuple',
    'postgis', 'postgis_topology', 'postgres_fdw', 'tablefunc', 'unaccent', 'uuid-ossp', 'vector')";

/// Their functions keep nothing in a backend's memory but caches and settings, or report it when
/// that is missing, as dblink does. `isn_weak` is an exception.
inline const std::string stateless_extensions = std::string(confined_extensions) + R"(,
    'autoinc', 'btree_gin', 'btree_gist', 'citext', 'cube', 'dblink', 'earthdistance',
    'fuzzystrmatch', 'hstore', 'intarray', 'ltree', 'pageinspect', 'pg_freespacemap',
    'pg_visibility', 'pgrowlocks', 'postgis_raster', 'refint', 'seg', 'xml2')";

/// A condition in SQL: the row `p` of pg_proc belongs to one of those extensions.
[[nodiscard]] inline std::string is_of_extension(std::string_view names) {
  return fmt::format(R"(EXISTS (
      SELECT FROM pg_catalog.pg_depend JOIN pg_catalog.pg_extension AS e ON e.oid = refobjid
      WHERE classid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND objid = p.oid
        AND deptype = 'e' AND extname IN ({})))",
                     names);
}

}  // namespace perdure::servers::proxy
