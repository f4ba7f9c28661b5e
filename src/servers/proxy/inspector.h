#pragma once

#include <chrono>
#include <map>
#include <string>

#include "servers/proxy/backend.h"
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
  };

  Inspector(Backend& backend, SettingsWatch& settings) : backend_(backend), settings_(settings) {}

  /// Reads those of the database's functions that change settings, listen or notify.
  Result<> read_functions();
  /// With the traits of those that it calls.
  [[nodiscard]] Traits with_functions(Traits traits) const;
  void on_function_defined() { functions_read_at_ = {}; }

  [[nodiscard]] static Command probe();
  /// It may release session locks.
  Result<Findings> judge(const Rows& probed);
  /// LISTEN shows only after its commit. This then gives a row.
  [[nodiscard]] static Command listening();

 private:
  Backend& backend_;
  SettingsWatch& settings_;
  std::map<std::string, Traits> functions_;
  std::string newest_function_;
  std::optional<std::chrono::steady_clock::time_point> functions_read_at_;
};

}  // namespace perdure::servers::proxy
