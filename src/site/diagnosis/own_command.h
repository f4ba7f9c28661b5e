#pragma once

#include <string>
#include <vector>

namespace perdure::site {

/// How this process was started, kept so that it can start over.
class OwnCommand {
 public:
  OwnCommand();
  OwnCommand(const OwnCommand&) = delete;
  OwnCommand& operator=(const OwnCommand&) = delete;

  /// Replaces the process with a new run of the same program, under the same ID. To everybody else
  /// that is a crash and a restart. It takes no lock, and returns only if it fails.
  void run_again() const;

 private:
  /// Each ends with a zero byte.
  std::string words_;
  std::vector<char*> arguments_;
  std::string program_;
  std::string folder_;
};

}  // namespace perdure::site
