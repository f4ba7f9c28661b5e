#include "servers/proxy/server_data.h"

#include <fnmatch.h>

#include <algorithm>

namespace perdure::servers::proxy {
namespace {

/// The schemas of servers that the login may use, as any role that it can become. One that may
/// create roles can join any other.
constexpr const char* schemas_in_reach = R"(
    SELECT nspname FROM pg_proc JOIN pg_namespace AS n ON n.oid = pronamespace
    WHERE proname = 'kit_require' AND EXISTS (
      SELECT FROM pg_stat_get_activity(pg_backend_pid()), pg_roles AS r
      WHERE pg_has_role(usesysid, r.oid, 'MEMBER')
        AND (rolcreaterole OR r.oid = nspowner OR has_schema_privilege(r.oid, n.oid, 'USAGE'))))";

}  // namespace

Result<> check_server_data(Backend& backend, const calls::Prompt::Grants& grants) {
  // A grant with a colon is for only a part of its server.
  const auto has_all_of = [&](const std::string& server) {
    return std::ranges::any_of(grants.all(), [&](const std::string& pattern) {
      return !pattern.contains(':') && ::fnmatch(pattern.c_str(), server.c_str(), 0) == 0;
    });
  };
  const Rows schemas = TRY(backend.read_catalog({Command{schemas_in_reach}}))[0];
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
