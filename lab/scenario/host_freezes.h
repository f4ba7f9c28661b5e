#pragma once

#include <thread>
#include <vector>

#include "kit/freeze_watch.h"
#include "lab/record/run.h"

namespace perdure::lab {

/// Notes when the lab itself did not run at all, as in a paused virtual machine. Servers on the
/// same host leave that time out of their leases' terms. A wait for a core is no freeze.
class HostFreezes {
 public:
  HostFreezes();

  /// Ends the watch.
  std::vector<Span> stop();

 private:
  void watch(const std::stop_token& stop);

  kit::FreezeWatch watch_;
  std::vector<Span> freezes_;
  std::jthread thread_;
};

}  // namespace perdure::lab
