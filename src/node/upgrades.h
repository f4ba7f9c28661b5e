#pragma once

#include <map>
#include <string>

#include "node/process.h"
#include "node/upgrade_machine.h"

namespace perdure::node {

class Shard;

/// Runs the upgrades of one shard's processes by the rules of upgrade_machine.h. Nothing else moves
/// an upgrade on, and their phases follow from their histories alone.
class Upgrades {
 public:
  explicit Upgrades(Shard& shard) : shard_(shard) {}

  /// `detail` is the Upgrade that a request asks for. For a withdrawal it may give a failure, and
  /// for a point it says whether the old program holds messages.
  void on_input(Process& process, UpgradeInput input, process::Upgrade detail = {});
  /// Takes the step that is due for the process that has this name, if any is.
  void review(const std::string& name);
  /// Ends the watch of a new program without a verdict. If it has changed nothing, it is ended,
  /// and the old one has the name again.
  void abandon_watch(Process& process);
  /// It is recorded as failed, but only for that.
  [[nodiscard]] static bool was_abandoned(const process::Upgrade& upgrade);
  /// Its servers have said, too late for its point, that the old program holds no message.
  void on_none_held(const Process& predecessor);
  /// It has failed on trial, and is being ended.
  [[nodiscard]] bool is_going_back(Process& process) const;

 private:
  /// What has held up the watch of one life.
  struct Watch {
    Instant life_began;
    Instant looked_at;
    /// For which the node stood still, and for which the program was kept from running.
    Duration stalled{};
    Duration loading{};
    /// The program's, as last read.
    Duration cpu_time{};
    bool was_computing = false;
    /// Its later end, if a server has held it up.
    Instant extended_to{};
  };

  [[nodiscard]] UpgradeInput news_of(const Process& process);
  /// Brings its Watch up to now, and gives the end that follows from that.
  Instant follow_watch(const Process& process);
  [[nodiscard]] bool has_passed_watch(const Process& process);
  [[nodiscard]] UpgradePhase phase_of(const Process& process) const;
  /// Null once nothing is left of it.
  [[nodiscard]] Process* predecessor_of(const Process& successor) const;
  void commit(Process& successor);
  void go_back(Process& successor);

  Shard& shard_;
  std::map<ProcessId, Watch> watches_;
};

void describe_upgrade(const process::History& history, remote::ProcessInfo& info);

}  // namespace perdure::node
