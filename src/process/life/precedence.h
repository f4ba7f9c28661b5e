#pragma once

#include <utility>

#include "io/priority.h"
#include "io/strand.h"

namespace perdure::process {

/// Puts one life ahead of its node's live load for a while, on the loop and on the cores.
///
/// Each stop of a program waits for a core and then for the loop. On a full node that takes tenths
/// of a second, and a checkpoint needs several stops, and a replay a hundred.
class Precedence {
 public:
  explicit Precedence(io::Strand& strand) : strand_(strand) {}

  /// Call it again before long whenever the program's host process has changed, or has gone, which
  /// is 0.
  void take(int host_pid) {
    strand_.set_hurried(true);
    if (std::exchange(pid_, host_pid) == host_pid) return;
    favour_ = {};
    if (host_pid != 0) favour_ = io::favour(host_pid);
  }
  void give_up() {
    strand_.set_hurried(false);
    if (std::exchange(pid_, 0) != 0) favour_ = {};
  }

 private:
  io::Strand& strand_;
  int pid_ = 0;
  Hold favour_;
};

}  // namespace perdure::process
