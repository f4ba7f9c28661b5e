#pragma once

#include <memory>

#include "io/loop.h"

namespace perdure::process {

/// Runs a node's restores on a worker, those with the longest replay first. Each step of a replay
/// waits for a core twice, so a long one that began last would end long after all the rest.
class RestoreQueue {
 public:
  explicit RestoreQueue(io::Worker& worker);

  /// As Worker::run. Jobs with the same `replay_length` start in the order given.
  void run(std::size_t replay_length, Task work, Task done);

 private:
  struct Waiting;

  io::Worker& worker_;
  /// Shared with the worker's threads.
  std::shared_ptr<Waiting> waiting_;
};

}  // namespace perdure::process
