#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "remote/remote.pb.h"

namespace perdure::dashboard {

/// Remembers since when each process has been stuck. A node counts only from the process's last
/// resume, so its figure starts again at each move.
class StuckTimes {
 public:
  /// Notes what a node has just said, and lengthens the wait by any that led into it.
  void adjust(remote::ProcessInfo& process, Instant now);
  void forget_old(Instant now);

 private:
  struct Wait {
    std::string origin;
    remote::Stuck::Cause cause{};
    std::string server;
    Instant since;
    /// As the node last told them.
    std::uint64_t resumes = 0;
    Instant since_on_node;
    Instant seen_at;
  };

  std::map<std::string, Wait> waits_;
};

}  // namespace perdure::dashboard
