#include "servers/proxy/stored_text.h"

#include <fmt/format.h>

namespace perdure::servers::proxy {

// The outline has no arguments, so a set_config counts as SQL from data, which may set anything.
// Lock mode 3 is that of a write.
std::string stored_text(std::string_view tree, std::string_view deparsed, std::string_view owner) {
  return fmt::format(R"sql(
      CASE WHEN {0} IS NULL THEN NULL
           WHEN NOT (ARRAY(SELECT id[1]::oid FROM regexp_matches({0}::text, ':relid (\d+)', 'g') AS id)
                       || {2}::oid)
                    && ARRAY(SELECT relation FROM pg_locks JOIN pg_database AS d ON d.oid = database
                             WHERE mode = 'AccessExclusiveLock' AND datname = current_database()
                               AND pid IS DISTINCT FROM pg_backend_pid()) THEN {1}
           ELSE concat(
             (SELECT string_agg(CASE callee.proname WHEN 'set_config' THEN 'EXECUTE unknown;'
                                ELSE format('SELECT %I();', callee.proname) END, '')
              FROM regexp_matches({0}::text, ':(?:funcid|aggfnoid|winfnoid) (\d+)', 'g') AS id
                JOIN pg_proc AS callee ON callee.oid = id[1]::oid),
             (SELECT string_agg(CASE id[2] WHEN '3' THEN 'UPDATE ' ELSE 'TABLE ' END
                                  || id[1]::oid::regclass || ';', '')
              FROM regexp_matches({0}::text, ':relid (\d+) [^{{}}]*:rellockmode (\d)', 'g') AS id))
      END)sql",
                     tree, deparsed, owner);
}

std::string function_text() {
  return fmt::format("coalesce({}, p.prosrc)",
                     stored_text("p.prosqlbody", "pg_get_function_sqlbody(p.oid)"));
}

}  // namespace perdure::servers::proxy
