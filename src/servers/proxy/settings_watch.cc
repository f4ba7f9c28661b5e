#include "servers/proxy/settings_watch.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace perdure::servers::proxy {
namespace {

constexpr const char* settings_note = "settings";
constexpr std::size_t custom_name_bytes_max = 256;

/// The transaction's own are in pg_settings too.
constexpr const char* of_session =
    "name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')";

bool is_custom(const std::string& name) {
  return name.contains('.') && name.size() <= custom_name_bytes_max &&
         std::ranges::all_of(name, [](unsigned char letter) {
           return std::isalnum(letter) != 0 || letter >= 0x80 ||
                  std::string_view("._$").contains(letter);
         });
}

/// The other values are in the client's encoding, and a role may lack the right to set them.
int turn_of(const Settings::Setting& setting) {
  if (setting.name() == "client_encoding") return 0;
  if (setting.name() == "session_authorization") return 2;
  return setting.name() == "role" ? 3 : 1;
}

Settings encode(const std::map<std::string, std::string>& values) {
  Settings settings;
  for (const auto& [name, value] : values) {
    Settings::Setting& one = *settings.add_all();
    one.set_name(name);
    one.set_value(value);
  }
  return settings;
}

int scope_in(const Scopes& scopes, const std::string& name) {
  const auto at = [&](const std::string& key) { return scopes.contains(key) ? scopes.at(key) : 0; };
  return at(name) | at(any_setting);
}

}  // namespace

void note_settings(Client& client, const Settings& settings) {
  client.set_note(settings_note, settings.SerializeAsString());
}

Result<> SettingsWatch::restore() {
  // Only a superuser may read the last three, and the session's role may change.
  for (const Row& row :
       TRY(backend_.run({fmt::format("SELECT pg_catalog.lower(name), context FROM "
                                     "pg_catalog.pg_settings WHERE context IN ('user', "
                                     "'superuser') AND {} AND name NOT IN ('dynamic_library_path', "
                                     "'extension_control_path', 'session_preload_libraries')",
                                     of_session)}))) {
    (row.at(1) == "user" ? watched_ : privileged_).insert(row.at(0));
  }
  watched_.insert({"role", "session_authorization"});
  for (const auto& [name, scope] : by_functions_) watch(name);

  Settings noted;
  noted.ParseFromString(client_.note(settings_note));
  std::vector<Settings::Setting> all(noted.all().begin(), noted.all().end());
  std::ranges::stable_sort(all, {}, turn_of);
  std::vector<Command> commands;
  for (const Settings::Setting& one : all) {
    watch(one.name());
    commands.push_back({"SELECT pg_catalog.set_config($1, $2, false)", {one.name(), one.value()}});
  }
  commands.push_back(probe());
  return settle(TRY(backend_.run_all(commands)).back());
}

void SettingsWatch::watch(const std::string& name) {
  if (watched_.size() < watched_settings_max && (privileged_.contains(name) || is_custom(name)) &&
      watched_.insert(name).second) {
    probe_sql_.clear();
  }
}

bool SettingsWatch::expect(const Scopes& changes) {
  for (const auto& [name, scope] : changes) {
    watch(name);
    if (name.contains('.') && watched_.size() == watched_settings_max && !watched_.contains(name)) {
      return false;
    }
    expected_[name] |= scope;
  }
  return true;
}

void SettingsWatch::learn(Scopes changes) {
  by_functions_ = std::move(changes);
  for (const auto& [name, scope] : by_functions_) watch(name);
}

Command SettingsWatch::probe() {
  if (probe_sql_.empty()) {
    probe_sql_ = fmt::format(
        "SELECT ARRAY(SELECT "
        "pg_catalog.current_setting(pg_catalog.unnest('{{{}}}'::pg_catalog.text[]), true))",
        fmt::join(watched_, ","));
  }
  return {probe_sql_, {}, "settings"};
}

bool SettingsWatch::may_have_changed(const Rows& probed) const {
  return probe_sql_.empty() || probed != probed_ ||
         std::ranges::any_of(expected_,
                             [](const auto& entry) { return (entry.second & session_scope) != 0; });
}

Result<SettingsWatch::Values> SettingsWatch::read() {
  Values values;
  for (Row& row : TRY(backend_.run(
           {fmt::format(
                "SELECT name, pg_catalog.current_setting(name, true) FROM (SELECT "
                "pg_catalog.lower(name) "
                "AS name, source FROM pg_catalog.pg_settings) AS listed FULL JOIN "
                "pg_catalog.unnest($1::pg_catalog.text[]) AS name USING (name) WHERE {} AND "
                "coalesce(source = 'session', pg_catalog.current_setting(name, true) IS NOT NULL)",
                of_session),
            {fmt::format("{{{}}}", fmt::join(watched_, ","))},
            "changed settings"}))) {
    watch(row.at(0));
    values[row.at(0)] = std::move(row.at(1));
  }
  return values;
}

// PostgreSQL does not show whether a value is a local one, so that is read from the SQL.
Result<> SettingsWatch::foresee(Mark::Commit& commit) {
  const Values now = TRY(read());
  Values either = now;
  either.insert(values_.begin(), values_.end());
  Values after;
  for (const auto& [name, value] : either) {
    const int expected = scope_in(expected_, name);
    const bool is_same = now.contains(name) && values_.contains(name) && values_.at(name) == value;
    const int scope = expected != 0 ? expected
                      : is_same     ? local_scope
                                    : scope_in(by_functions_, name);
    if (scope != local_scope && scope != session_scope) commit.set_doubtful_setting(name);
    const Values& source = scope == local_scope ? values_ : now;
    if (source.contains(name)) after[name] = source.at(name);
  }
  if (after != values_) *commit.mutable_settings() = encode(after);
  return {};
}

Result<> SettingsWatch::settle(const Rows& probed) {
  if (may_have_changed(probed)) {
    values_ = TRY(read());
    note_settings(client_, encode(values_));
    probed_ = probed;
  }
  expected_.clear();
  return {};
}

}  // namespace perdure::servers::proxy
