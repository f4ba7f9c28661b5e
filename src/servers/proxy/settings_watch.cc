#include "servers/proxy/settings_watch.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "servers/proxy/defaults.h"

namespace perdure::servers::proxy {
namespace {

constexpr const char* settings_note = "settings";
constexpr const char* known_note = "known";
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
int turn_of(const std::pair<std::string, std::string>& setting) {
  if (setting.first == "client_encoding") return 0;
  if (setting.first == "session_authorization") return 2;
  return setting.first == "role" ? 3 : 1;
}

int scope_in(const Scopes& scopes, const std::string& name) {
  const auto at = [&](const std::string& key) { return scopes.contains(key) ? scopes.at(key) : 0; };
  return at(name) | at(any_setting);
}

}  // namespace

Settings encode(const SettingValues& values) {
  Settings settings;
  for (const auto& [name, value] : values) {
    Settings::Setting& one = *settings.add_all();
    one.set_name(name);
    one.set_value(value);
  }
  return settings;
}

SettingValues decode(const std::string& note) {
  Settings settings;
  settings.ParseFromString(note);
  SettingValues values;
  for (const Settings::Setting& one : settings.all()) values[one.name()] = one.value();
  return values;
}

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

  known_ = decode(client_.note(known_note));
  Mark& mark = client_.mark();
  mark.set_may_have_lost_settings(mark.may_have_unseen_settings());

  const Values noted = decode(client_.note(settings_note));
  std::vector<std::pair<std::string, std::string>> all(noted.begin(), noted.end());
  std::ranges::stable_sort(all, {}, turn_of);
  // The session's role may have a right that the login's lacks.
  Values refused;
  for (const auto& [name, value] : all) {
    watch(name);
    const Result<> done = set(name, value);
    if (!done && done.error().code != rejected) return done;
    if (!done) refused[name] = value;
  }
  for (const auto& [name, value] : refused) TRY(set(name, value));
  return settle(TRY(backend_.run(probe())));
}

Result<> SettingsWatch::set(const std::string& name, const std::string& value) {
  TRY(backend_.run({"SELECT pg_catalog.set_config($1, $2, false)", {name, value}}));
  return {};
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

void SettingsWatch::learn(Traits code) {
  by_functions_ = std::move(code.settings);
  read_by_code_ = std::move(code.settings_read);
  // A setting that was given a default is likely to be read.
  read_by_code_.merge(names_with_defaults(client_));
  for (const auto& [name, scope] : by_functions_) watch(name);
}

Result<> SettingsWatch::check_reads(const std::set<std::string>& names) const {
  if (!client_.mark().may_have_lost_settings()) return {};
  for (const std::string& name : names) {
    if (known_.contains(name) || scope_in(expected_, name) != 0) continue;
    return fail(
        EIO,
        "Perdure has rebuilt this session, and cannot tell whether SQL that was made at run "
        "time had set {}",
        name == any_setting ? "a setting that is now read by a computed name" : name);
  }
  return {};
}

Result<> SettingsWatch::watch_reads(const Traits& called) {
  Mark& mark = client_.mark();
  if (called.has(Deed::makes_sql)) mark.set_may_have_unseen_settings(true);
  // It may have set one that needs a right, which only pg_settings then shows.
  if (called.has(Deed::runs_data)) probe_sql_.clear();
  if (!mark.may_have_unseen_settings()) return {};
  for (const auto* names : {&called.settings_read, &std::as_const(read_by_code_)}) {
    for (const std::string& name : *names) {
      if (!is_custom(name) || watched_.contains(name) ||
          reads_watched_.size() >= watched_settings_max / 2 ||
          !reads_watched_.insert(name).second) {
        continue;
      }
      // An extension's may be for superusers only, and would then fail each probe.
      const auto found = backend_.read_catalog({Command{
          "SELECT current_setting($1, true) WHERE $1 NOT IN (SELECT lower(name) FROM pg_settings)",
          {name}}});
      if (!found && found.error().code != rejected) return std::unexpected(found.error());
      if (found && !found->front().empty()) {
        watch(name);
      } else {
        known_.try_emplace(name);
        probe_sql_.clear();
      }
    }
  }
  return {};
}

// Once some may have been lost, it says nothing that one is absent.
void SettingsWatch::note_known(const Values& now) {
  for (const std::string& name : watched_) {
    const bool is_known =
        now.contains(name) ? values_.contains(name) : !client_.mark().may_have_lost_settings();
    if (is_known && name.contains('.')) known_.try_emplace(name);
  }
  client_.set_note(known_note, encode(known_).SerializeAsString());
}

Command SettingsWatch::probe() {
  if (probe_sql_.empty()) {
    probe_sql_ = fmt::format(
        "SELECT ARRAY(SELECT "
        "pg_catalog.current_setting(pg_catalog.unnest('{{{}}}'::pg_catalog.text[]), true)), "
        "extract(epoch FROM pg_catalog.pg_conf_load_time())",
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
  // A custom setting cannot be removed, so one that is absent was absent before the transaction.
  note_known(now);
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
    note_known(values_);
    const bool has_reloaded = !probed_.empty() && probed_[0].at(1) != probed.at(0).at(1);
    if (has_reloaded) TRY(refresh_defaults(backend_, client_));
    probed_ = probed;
  }
  expected_.clear();
  return {};
}

}  // namespace perdure::servers::proxy
