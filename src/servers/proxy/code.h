#pragma once

#include <chrono>
#include <map>
#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/outside_effects.h"
#include "servers/proxy/settings_watch.h"

namespace perdure::servers::proxy {

/// A session's cache of what the database's code does: its functions, and the triggers, rules,
/// policies, defaults and constraints of the relations that the session has used.
class Code {
 public:
  struct Relation {
    std::string version;
    Traits on_read;
    Traits on_write;
    /// Its deferrable triggers. They are in `on_write` too.
    Traits at_commit;
    /// It has such a trigger, or a deferrable constraint.
    bool may_defer = false;
    /// A server of a site, such as a ledger, keeps its data there.
    bool is_a_servers = false;
  };

  /// Expressions in SQL that change with any function, and with the code of the OID `relation`.
  static const char* const functions_version;
  static const char* const relation_version;

  /// A query whose value changes with the definitions in the schema of any site's server.
  static const char* const servers_version;

  Code(Backend& backend, SettingsWatch& settings) : backend_(backend), settings_(settings) {}

  Result<> read_functions();
  Result<> refresh_functions(const std::string& version);
  void on_code_defined() { read_at_ = {}; }
  /// Takes versions by OID. Reading a relation's code locks it, so only those in use are read.
  Result<> refresh_relations(const std::map<std::string, std::string>& versions);

  /// One of those that were last refreshed.
  [[nodiscard]] const Relation& relation(const std::string& id) const { return relations_.at(id); }
  /// With the traits of all that it calls.
  [[nodiscard]] Traits with_callees(Traits traits) const;
  [[nodiscard]] const OutsideEffects& effects() const { return effects_; }

 private:
  Backend& backend_;
  SettingsWatch& settings_;
  /// By name, and by the outline of that.
  std::map<std::string, Traits> functions_;
  std::map<std::string, Relation> relations_;
  OutsideEffects effects_;
  std::string version_;
  std::optional<std::chrono::steady_clock::time_point> read_at_;
};

}  // namespace perdure::servers::proxy
