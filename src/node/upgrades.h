#pragma once

#include <string>

#include "node/process.h"
#include "node/upgrade_machine.h"

namespace perdure::node {

class Shard;

/// Runs the upgrades of one shard's processes by the rules of upgrade_machine.h. Nothing else moves
/// an upgrade on, and it keeps no state but what is in their histories.
class Upgrades {
 public:
  explicit Upgrades(Shard& shard) : shard_(shard) {}

  /// For each named process of a shard that has just been opened.
  void resume(Process& process);
  /// `detail` is the Upgrade that a request asks for. For a withdrawal it may give a failure.
  void on_input(Process& process, UpgradeInput input, process::Upgrade detail = {});
  /// Takes the step that is due for the process that has this name, if any is.
  void review(const std::string& name);

 private:
  [[nodiscard]] UpgradePhase phase_of(const Process& process) const;
  /// Null once nothing is left of it.
  [[nodiscard]] Process* predecessor_of(const Process& successor) const;
  void commit(Process& successor);
  void go_back(Process& successor);

  Shard& shard_;
};

void describe_upgrade(const process::History& history, remote::ProcessInfo& info);

}  // namespace perdure::node
