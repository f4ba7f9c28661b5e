#pragma once

#include <map>
#include <set>
#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/client.h"
#include "servers/proxy/traits.h"

namespace perdure::servers::proxy {

inline constexpr std::size_t watched_settings_max = 2000;

using SettingValues = std::map<std::string, std::string>;
[[nodiscard]] Settings encode(const SettingValues& values);
[[nodiscard]] SettingValues decode(const std::string& note);

/// Keeps the note of a session's settings true, however they are changed.
///
/// pg_settings is slow, and leaves out custom settings such as `app.tenant`. So each commit only
/// compares the values of the *watched* names: all that any user may set, and any other that some
/// SQL has been seen to set. SQL that is made at run time may set any custom one, which matters
/// only once that is read. So after such SQL, the names that anything is seen to read are watched
/// too.
class SettingsWatch {
 public:
  SettingsWatch(Backend& backend, Client& client) : backend_(backend), client_(client) {}

  /// Gives a new backend the settings of the note.
  Result<> restore();
  /// The open transaction may make these changes. False if that makes too many names.
  [[nodiscard]] bool expect(const Scopes& changes);
  /// This is all that the database's code sets and reads.
  void learn(Traits code);
  /// Fails if a rebuild may have lost one of these.
  [[nodiscard]] Result<> check_reads(const std::set<std::string>& names) const;
  /// Before the commit of a transaction that has run this.
  Result<> watch_reads(const Traits& called);

  [[nodiscard]] Command probe();
  [[nodiscard]] bool may_have_changed(const Rows& probed) const;
  /// Just before a commit: says what they will be after it.
  Result<> foresee(Mark::Commit& commit);
  /// Between transactions: brings the note up to date.
  Result<> settle(const Rows& probed);

 private:
  using Values = SettingValues;

  void watch(const std::string& name);
  Result<Values> read();
  Result<> set(const std::string& name, const std::string& value);
  void note_known(const Values& now);

  Backend& backend_;
  Client& client_;
  std::set<std::string> watched_;
  /// Those that need a right, and are watched only once they are seen.
  std::set<std::string> privileged_;
  /// Empty if it is out of date.
  std::string probe_sql_;
  /// As of the last `settle`.
  Rows probed_;
  Values values_;
  Scopes expected_;
  Scopes by_functions_;
  /// The custom names that the database's code reads, and those that have been watched for it.
  std::set<std::string> read_by_code_;
  std::set<std::string> reads_watched_;
  /// As in the note of that name.
  Values known_;
};

void note_settings(Client& client, const Settings& settings);

}  // namespace perdure::servers::proxy
