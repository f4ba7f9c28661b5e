#pragma once

#include <memory>

#include "io/loop.h"

namespace perdure::process {

/// Runs a node's restores on a worker. Holders of leases go first, since those run out meanwhile.
/// Then come the longest replays: each step of one waits for a core twice, so a long one that began
/// last would end long after all the rest.
class RestoreQueue {
 public:
  struct Claim {
    /// The shortest that the process may hold, or zero.
    Duration lease_term{};
    std::size_t replay_length = 0;
  };

  explicit RestoreQueue(io::Worker& worker);

  /// As Worker::run. Jobs with the same claim start in the order given.
  void run(Claim claim, Task work, Task done);

 private:
  struct Waiting;

  io::Worker& worker_;
  /// Shared with the worker's threads.
  std::shared_ptr<Waiting> waiting_;
};

}  // namespace perdure::process
