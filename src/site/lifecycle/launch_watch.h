#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "site/site.h"

namespace perdure::site {

/// Finds a machine's pinned servers that have been launched, by whatever means, and have yet to run
/// far enough to say so. On a host that is short of cores that takes seconds. Until then a server
/// is only a process with `perdure serve` for its command line.
class LaunchWatch {
 public:
  /// Calls to a server that is stuck at its launch must time out.
  static constexpr Duration launch_time_max = 10s;

  LaunchWatch(const Site& site, const Machine& machine);

  /// By their names. It may block.
  [[nodiscard]] std::set<std::string> look(Instant now);
  [[nodiscard]] bool has_servers() const { return !servers_.empty(); }

 private:
  /// The server of this site that the process is to run, or empty.
  [[nodiscard]] std::string server_of(pid_t pid) const;

  Path site_file_;
  std::vector<Part> servers_;
  /// When each of the machine's processes was first seen. It is empty while every server runs.
  std::map<pid_t, Instant> seen_;
};

}  // namespace perdure::site
