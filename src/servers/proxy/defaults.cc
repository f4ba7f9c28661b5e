#include "servers/proxy/defaults.h"

#include "servers/proxy/settings_watch.h"

namespace perdure::servers::proxy {
namespace {

constexpr const char* defaults_note = "defaults";

// Each gives names, their defaults, and their built-in values.
constexpr const char* listed = R"(
    SELECT lower(name), reset_val, boot_val FROM pg_settings
    WHERE (context = 'user' AND source <> 'override' OR name = 'session_replication_role')
      AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable'))";
constexpr const char* unlisted = R"(
    SELECT name, current_setting(name, true), CASE name WHEN 'role' THEN 'none' END
    FROM (SELECT lower(split_part(unnest(setconfig), '=', 1)) FROM pg_db_role_setting
          WHERE setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))) AS given (name)
    WHERE name = 'role' OR name LIKE '%.%' AND name NOT IN (SELECT lower(name) FROM pg_settings))";

void note(Client& client, SettingValues values, const Rows& rows) {
  for (const Row& row : rows) {
    values[row.at(0)] = row.at(1);
    if (row.at(1) == row.at(2)) values.erase(row.at(0));
  }
  client.set_note(defaults_note, encode(values).SerializeAsString());
}

}  // namespace

Result<std::string> compare_defaults(Backend& backend, Client& client) {
  Rows rows = TRY(backend.read_catalog({Command{listed}}))[0];
  // One that only a superuser may read fails this.
  const Result<std::vector<Rows>> more = backend.read_catalog({Command{unlisted}});
  if (!more && more.error().code != rejected) return std::unexpected(more.error());
  if (more) rows.insert(rows.end(), more->front().begin(), more->front().end());
  if (client.note(defaults_note).empty()) note(client, {}, rows);

  const SettingValues noted = decode(client.note(defaults_note));
  SettingValues wanted = noted;
  // Another version of PostgreSQL may lack any but a custom one.
  std::erase_if(wanted,
                [](const auto& one) { return !one.first.contains('.') && one.first != "role"; });
  for (const Row& row : rows) {
    const std::string& name = row.at(0);
    wanted[name] = noted.contains(name) ? noted.at(name) : row.at(2);
    if (wanted[name] == row.at(1)) wanted.erase(name);
  }
  std::string parameters;
  for (const auto& [name, value] : wanted) parameters += text(name) + text(value);
  return parameters;
}

std::set<std::string> names_with_defaults(const Client& client) {
  std::set<std::string> names;
  for (const auto& [name, value] : decode(client.note(defaults_note))) names.insert(name);
  return names;
}

Result<> refresh_defaults(Backend& backend, Client& client) {
  note(client, decode(client.note(defaults_note)), TRY(backend.read_catalog({Command{listed}}))[0]);
  return {};
}

}  // namespace perdure::servers::proxy
