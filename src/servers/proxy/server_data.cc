#include "servers/proxy/server_data.h"

#include <fnmatch.h>

#include <algorithm>

namespace perdure::servers::proxy {
namespace {

/// Gives a row if the login can become a role that reaches every database's files. One that may
/// create roles can join any other.
constexpr const char* reaches_files = R"(
    SELECT FROM pg_stat_get_activity(pg_backend_pid()), pg_roles AS r
    WHERE pg_has_role(usesysid, r.oid, 'MEMBER')
      AND (rolsuper OR rolcreaterole OR rolname IN ('pg_read_server_files', 'pg_write_server_files',
                                                    'pg_execute_server_program'))
    LIMIT 1)";

/// The schemas of servers that the login may use, as any role that it can become. With $1, all.
constexpr const char* schemas_in_reach = R"(
    SELECT nspname FROM pg_proc JOIN pg_namespace AS n ON n.oid = pronamespace
    WHERE proname = 'kit_require' AND ($1 OR EXISTS (
      SELECT FROM pg_stat_get_activity(pg_backend_pid()), pg_roles AS r
      WHERE pg_has_role(usesysid, r.oid, 'MEMBER')
        AND (r.oid = nspowner OR has_schema_privilege(r.oid, n.oid, 'USAGE')))))";

constexpr const char* other_databases = R"(
    SELECT datname FROM pg_database
    WHERE datname <> current_database() AND datallowconn AND NOT datistemplate)";

/// Those that are connected now, in any database.
constexpr const char* running_servers = R"(
    SELECT DISTINCT substr(application_name, 9) FROM pg_stat_activity
    WHERE application_name ~ '^perdure [a-z0-9-]+$' AND datname <> current_database())";

Result<Rows> find_servers(Backend& backend, const ConnectTo& connect_to) {
  if (TRY(backend.read_catalog({Command{reaches_files}}))[0].empty())
    return TRY(backend.read_catalog({Command{schemas_in_reach, {"f"}}}))[0];
  const Command all_schemas{schemas_in_reach, {"t"}};
  std::vector<Rows> found =
      TRY(backend.read_catalog({all_schemas, Command{running_servers}, Command{other_databases}}));
  Rows& servers = found[0];
  servers.insert(servers.end(), found[1].begin(), found[1].end());
  for (const Row& database : found[2]) {
    // Where the login is refused, only a server that is running shows.
    const Result<std::unique_ptr<Backend>> other = connect_to(database.at(0));
    if (!other) continue;
    const Result<std::vector<Rows>> there = (*other)->read_catalog({all_schemas});
    if (there) servers.insert(servers.end(), there->front().begin(), there->front().end());
  }
  return std::move(servers);
}

}  // namespace

Result<> check_server_data(Backend& backend, const calls::Prompt::Grants& grants,
                           const ConnectTo& connect_to) {
  // A grant with a colon is for only a part of its server.
  const auto has_all_of = [&](const std::string& server) {
    return std::ranges::any_of(grants.all(), [&](const std::string& pattern) {
      return !pattern.contains(':') && ::fnmatch(pattern.c_str(), server.c_str(), 0) == 0;
    });
  };
  const Rows schemas = TRY(find_servers(backend, connect_to));
  for (const Row& schema : schemas) {
    std::string server = schema.at(0);
    std::ranges::replace(server, '_', '-');
    if (has_all_of(server) || has_all_of(schema[0])) continue;
    return end_with(make_error(
        sqlstate::invalid_authorization,
        fmt::format("this role can reach the tables of {0}, and PostgreSQL asks it for no "
                    "password. Have it ask for one, or run with --grant {0}",
                    server)));
  }
  return {};
}

}  // namespace perdure::servers::proxy
