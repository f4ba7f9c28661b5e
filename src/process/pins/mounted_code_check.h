#pragma once

#include "process/calls/side_reads.h"
#include "process/pins/host_file_check.h"

namespace perdure::process {

/// Compares the code that a process has loaded from its mounts with what their servers have
/// now. It asks each server about one file at a time, and the process does not wait for it.
class MountedCodeCheck {
 public:
  /// `done` is called once for each server, with names such as "storage-0:lib/rates.py".
  MountedCodeCheck(calls::Client& client, const LoadedCode& code, HostFileCheck::Done done);

  [[nodiscard]] std::size_t server_count() const { return servers_.size(); }

 private:
  struct Server {
    /// The next is last.
    std::vector<LoadedFile> unchecked;
    std::vector<std::string> changed;
  };

  void check_next(const std::string& name, Server& server);

  HostFileCheck::Done done_;
  std::map<std::string, Server> servers_;
  std::map<HandleId, calls::Capability> folders_;
  SideReads reads_;
};

}  // namespace perdure::process
