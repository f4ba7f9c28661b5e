#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "base/file.h"
#include "base/id.h"
#include "servers/proxy/upstream.h"

namespace perdure::servers::proxy {

/// A **committer** is a backend that may be committing under its program's file locks. Those must
/// outlast the commit, though the proxy crashes and the program is then killed with its notes. So
/// each has a file here, with the login that it takes to end that backend.
///
/// Any thread may call it.
class Committers {
 public:
  explicit Committers(Path folder) : folder_(std::move(folder)) {}
  /// Finds those that an earlier run has left.
  Result<> load();

  /// It is durable once this returns.
  Result<> add(ProcessId process, const Login& login, const Mark::Backend& backend);
  /// For one that can commit nothing more. It need not have been added.
  void remove(ProcessId process, const Login& login, const Mark::Backend& backend);
  [[nodiscard]] bool has_any(ProcessId process) const;
  /// For a process that has ended, and has no session left. It returns once its committers have
  /// gone and any synchronous standby has their commits, or when the mailbox says to stop.
  void end_all(ProcessId process, const std::string& name, Upstream& upstream, Mailbox& mailbox);

 private:
  [[nodiscard]] Path file_of(ProcessId process, const Login& login,
                             const Mark::Backend& backend) const;
  [[nodiscard]] std::vector<Path> files_of(ProcessId process) const;
  void remove(const Path& file);

  Path folder_;
  mutable std::mutex mutex_;
  /// Their names start with their processes' IDs.
  std::set<Path> files_;
};

}  // namespace perdure::servers::proxy
