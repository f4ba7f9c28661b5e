#pragma once

#include <chrono>
#include <map>
#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/outside_effects.h"
#include "servers/proxy/settings_watch.h"

namespace perdure::servers::proxy {

/// Finds what a client's statements have done to the session where their own text does not show
/// it, as in a function or a trigger.
class Inspector {
 public:
  struct Findings {
    /// Empty, or the name of something that the session now has, and that cannot be rebuilt.
    std::string refusal;
    bool has_written = false;
    bool is_read_only = false;
    std::string session_user;
    std::string current_user;
    /// What would begin another transaction like this one.
    std::string begin;
    /// Those that it has used, as calls of the code that each runs.
    std::set<std::string> relations;
  };

  Inspector(Backend& backend, SettingsWatch& settings) : backend_(backend), settings_(settings) {}

  /// Reads the database's functions, and the triggers, views and their like that call them.
  Result<> read_code();
  /// With the traits of all that it calls.
  [[nodiscard]] Traits with_callees(Traits traits) const;
  void on_code_defined() { code_read_at_ = {}; }
  [[nodiscard]] const OutsideEffects& effects() const { return effects_; }

  [[nodiscard]] static Command probe();
  /// It may release session locks.
  Result<Findings> judge(const Rows& probed);
  /// LISTEN shows only after its commit. This then gives a row.
  [[nodiscard]] static Command listening();

 private:
  Backend& backend_;
  SettingsWatch& settings_;
  std::map<std::string, Traits> code_;
  OutsideEffects effects_;
  std::string newest_code_;
  std::optional<std::chrono::steady_clock::time_point> code_read_at_;
};

}  // namespace perdure::servers::proxy
