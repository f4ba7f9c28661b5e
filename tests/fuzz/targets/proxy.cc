// What a PostgreSQL proxy reads of a client's SQL.

#include "servers/proxy/statement.h"
#include "tests/fuzz/target.h"

namespace perdure::fuzz {
namespace {

bool split_sql(std::string_view input) {
  const std::string_view sql = input.substr(0, input.find('\0'));
  const auto parts = servers::proxy::split(
      sql, {sql.size() % 2 == 0, sql.size() % 3 == 0 ? "SJIS" : "UTF8", true});
  if (!parts) return false;
  std::size_t covered = 0;
  for (const auto& part : *parts) {
    INVARIANT(part.begin == covered && part.end >= covered);
    covered = part.end;
  }
  INVARIANT(covered == sql.size());
  return true;
}

Seeds sql_seeds() {
  return {
      "BEGIN; SET LOCAL a.\"b\" = E'x'; COMMIT AND CHAIN; -- ;\nDEALLOCATE U&\"p\"",
      "DO $x$ BEGIN EXECUTE 'SET a.b = ''c'''; LISTEN n; END $x$; COPY t FROM STDIN",
      "PREPARE p AS SELECT set_config($1::text, N'v', (true)), U&'a', B'1'; EXECUTE \"p\" /* ; */",
      "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 'a'\n'b'; END; ROLLBACK TO s"};
}

const Registration proxy_sql("proxy_sql", {split_sql, sql_seeds});

}  // namespace
}  // namespace perdure::fuzz
