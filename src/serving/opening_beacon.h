#pragma once

#include <string>
#include <thread>
#include <vector>

#include "base/file.h"
#include "io/network.h"

namespace perdure::serving {

/// The beacon (names/beacon.h) of a server that is still opening its folder. After a power cut that
/// can take seconds, in which its loop does not run, so this one has a thread. It gives up after
/// 10 s, since calls to a server whose disk hangs must time out.
class OpeningBeacon {
 public:
  OpeningBeacon(Path key_file, std::vector<io::Address> nodes, std::string name);

  /// It does not wait for the thread.
  void end() { thread_.request_stop(); }

 private:
  std::jthread thread_;
};

}  // namespace perdure::serving
