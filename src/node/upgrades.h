#pragma once

#include <map>
#include <string>

#include "node/process.h"
#include "node/upgrade_machine.h"
#include "node/watch.h"

namespace perdure::node {

class Shard;

/// Runs the upgrades of one shard's processes by the rules of upgrade_machine.h. Nothing else moves
/// an upgrade on.
class Upgrades {
 public:
  explicit Upgrades(Shard& shard) : shard_(shard) {}

  /// `detail` is the Upgrade that a request asks for. For a withdrawal it may give a failure, and
  /// for a point it says whether the old program holds messages.
  void on_input(Process& process, UpgradeInput input, process::Upgrade detail = {});
  /// Takes the step that is due for the process that has this name, if any is.
  void review(const std::string& name);
  /// For a second request for the upgrade that is under way, if one is.
  static void lengthen_watch(process::History& history, Duration watch);
  /// Its servers have said, too late for its point, that the old program holds no message.
  void on_none_held(const Process& predecessor);
  /// It has failed on trial, and is being ended.
  [[nodiscard]] bool is_going_back(Process& process) const;
  [[nodiscard]] UpgradePhase phase_of(const Process& process) const;

 private:
  [[nodiscard]] UpgradeInput news_of(const Process& process);
  /// Null once nothing is left of it.
  [[nodiscard]] Process* predecessor_of(const Process& successor) const;
  void commit(Process& successor);
  void go_back(Process& successor);

  Shard& shard_;
  std::map<ProcessId, Watch> watches_;
};

void describe_upgrade(const process::History& history, remote::ProcessInfo& info);

}  // namespace perdure::node
