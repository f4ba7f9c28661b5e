#pragma once

#include <map>
#include <string>

#include "hosting/ownership.h"

namespace perdure::hosting {

/// Tells all nodes what a shard's absent servers can expect. A caller cannot tell a slow failover
/// from an outage, so it waits for a while unless it hears that the server is down, and for longer
/// if it hears that the server is starting (process/calls/timeouts.h). An ordinary failover or
/// restart needs neither signal.
///
/// Only an owner knows that a server is down. A member that hears no quorum may itself be the one
/// that is cut off, so it signals a doubt, which any member that does hear one denies.
class ServerStatus {
 public:
  /// `on_due` asks for an `update`.
  ServerStatus(Facilities& facilities, const ShardCopies& copies, Task on_due)
      : facilities_(facilities), copies_(copies), tick_(facilities.loop, std::move(on_due)) {}

  /// `ownership` is null unless this node owns the shard.
  void update(const Ownership* ownership);
  /// Whether that server is of this shard, and this node hears a quorum.
  [[nodiscard]] bool has_quorum(const std::string& server) const;

 private:
  struct Absence {
    Outlook outlook;
    /// Counted in ticks and not in time, so that a node that was stalled blames nobody.
    int ticks = 0;
    /// The first tick at which it may be said to be starting.
    int next_start_tick = 1;
    /// It has been said to be down, or doubted.
    bool is_given_up = false;
  };

  [[nodiscard]] std::optional<names::Signal::Word> word_for(const Absence& absence) const;
  /// By name. It leaves out the servers that serve, and those of which this node cannot tell.
  [[nodiscard]] std::map<std::string, Outlook> survey(const Ownership* ownership) const;

  Facilities& facilities_;
  const ShardCopies& copies_;
  std::map<std::string, Absence> absences_;
  bool has_heard_quorum_ = false;
  /// Runs while there are absences.
  io::Timer tick_;
};

}  // namespace perdure::hosting
