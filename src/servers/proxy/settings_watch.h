#pragma once

#include <map>
#include <set>
#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/client.h"
#include "servers/proxy/traits.h"

namespace perdure::servers::proxy {

inline constexpr std::size_t watched_settings_max = 2000;

/// Keeps the note of a session's settings true, however they are changed.
///
/// pg_settings is slow, and leaves out custom settings such as `app.tenant`. So each commit only
/// compares the values of the *watched* names: all that any user may set, and any other that some
/// SQL has been seen to set.
class SettingsWatch {
 public:
  SettingsWatch(Backend& backend, Client& client) : backend_(backend), client_(client) {}

  /// Gives a new backend the settings of the note.
  Result<> restore();
  /// The open transaction may make these changes. False if that makes too many names.
  [[nodiscard]] bool expect(const Scopes& changes);
  /// These are all that the database's functions make.
  void learn(Scopes changes);

  [[nodiscard]] Command probe();
  [[nodiscard]] bool may_have_changed(const Rows& probed) const;
  /// Just before a commit: says what they will be after it.
  Result<> foresee(Mark::Commit& commit);
  /// Between transactions: brings the note up to date.
  Result<> settle(const Rows& probed);

 private:
  using Values = std::map<std::string, std::string>;

  void watch(const std::string& name);
  Result<Values> read();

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
};

void note_settings(Client& client, const Settings& settings);

}  // namespace perdure::servers::proxy
