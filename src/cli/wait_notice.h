#pragma once

#include <string>

#include "health/examiner.h"

namespace perdure::cli {

/// Says on standard error what a command waits for, and what is wrong with the site, once the wait
/// has been long. It needs the loop to run, and lasts until it is destroyed.
class WaitNotice {
 public:
  /// `what` completes "waiting for".
  WaitNotice(const site::Context& context, std::string what);

 private:
  void say(const health::Problems& problems) const;

  std::string what_;
  std::optional<health::Examiner> examiner_;
  Hold timer_;
};

}  // namespace perdure::cli
