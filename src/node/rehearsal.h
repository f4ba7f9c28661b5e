#pragma once

#include <map>
#include <memory>
#include <optional>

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
};

/// Restores and replays a shard's processes while its owner is silent, before this node is elected.
/// It goes by records that may never be committed, and has no effect but on this node's load.
class Rehearsal {
 public:
  Rehearsal(process::Facilities& facilities, process::Uploads& uploads, MemoryRoom& memory)
      : facilities_(facilities), uploads_(uploads), memory_(memory) {}

  /// It leaves out a process that would not simply be resumed, or that does not fit.
  void add(std::unique_ptr<process::History> history);
  /// For a process of the adopted log. It has a life only if that log goes on from the rehearsed
  /// one.
  [[nodiscard]] Inheritance take(std::unique_ptr<process::History> adopted);

 private:
  struct Part {
    Inheritance inheritance;
    std::optional<MemoryRoom::Claim> memory;
  };

  process::Facilities& facilities_;
  process::Uploads& uploads_;
  MemoryRoom& memory_;
  std::map<ProcessId, Part> parts_;
};

}  // namespace perdure::node
