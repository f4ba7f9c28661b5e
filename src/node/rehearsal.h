#pragma once

#include <map>
#include <memory>
#include <optional>

#include "node/heir.pb.h"
#include "node/memory_room.h"
#include "process/life/life.h"

namespace perdure::node {

/// A process as its shard's new owner finds it.
struct Inheritance {
  std::unique_ptr<process::History> history;
  /// Null unless it has been rehearsed. It still needs its `begin`.
  std::unique_ptr<process::Life> life;
  /// What that has had to report so far.
  std::vector<std::string> reports;
  /// Granted to that life, or to the program that it replaces. It may be null.
  std::unique_ptr<MemoryRoom::Claim> memory;
};

/// Restores and replays a shard's processes before this node is elected: while their owner is
/// silent, or still runs them. It goes by records that may never be committed, and has no effect
/// but on this node's load.
class Rehearsal {
 public:
  Rehearsal(process::Facilities& facilities, process::Uploads& uploads, MemoryRoom& memory)
      : facilities_(facilities), uploads_(uploads), memory_(memory) {}

  /// It leaves out a process that would not simply be resumed, or that does not fit. One that it
  /// has already goes on, or starts over if this history has another checkpoint.
  void add(std::unique_ptr<process::History> history);
  /// For a process of the adopted log. It has a life only if that log goes on from the rehearsed
  /// one.
  [[nodiscard]] Inheritance take(std::unique_ptr<process::History> adopted);

  /// It is for a planned move from now on. `on_change` runs when `answer` may have changed.
  void follow(std::function<void()> on_change);
  /// Gives up the replays that compute for long, or wait for a server that is away. They would
  /// never catch up with their owner.
  void drop_heavy();
  /// Nothing until each process has come to the end of its history, or has a trouble.
  [[nodiscard]] std::optional<HeirsAnswer> answer() const;

 private:
  struct Part {
    Inheritance inheritance;
    /// Set once it is known to get no further with this history.
    std::optional<HeirsAnswer::Trouble> trouble;
    /// Its life's CPU time when it was first found to be behind. Nothing while it is not.
    std::optional<Duration> cpu_when_behind;
    bool has_caught_up_once = false;
  };

  /// For the size that its history has now. If that does not fit, it gives the part up.
  [[nodiscard]] bool claim_memory(Part& part);
  void begin_life(Part& part);
  void give_up(Part& part, HeirsAnswer::Trouble::Kind kind, std::string reason = {});

  process::Facilities& facilities_;
  process::Uploads& uploads_;
  MemoryRoom& memory_;
  /// Null unless it is for a planned move.
  std::function<void()> on_change_;
  std::map<ProcessId, Part> parts_;
};

}  // namespace perdure::node
