#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "base/file.h"
#include "base/id.h"
#include "kit/service.h"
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
  Result<> add(const kit::Holder& holder, const Login& login, const Mark::Backend& backend);
  /// For one that can commit nothing more. It need not have been added.
  void remove(ProcessId process, const Login& login, const Mark::Backend& backend);
  [[nodiscard]] std::vector<Path> files_of(ProcessId process) const;
  /// Those of one connection. The files of release 0.4.0 and earlier name none.
  [[nodiscard]] std::vector<Path> files_of(const kit::Holder& holder) const;
  /// For connections that have been closed, and have no session left. It returns once their
  /// committers have gone and any synchronous standby has their commits, or when the mailbox says
  /// to stop. `name` is their process's.
  void end_all(const std::vector<Path>& files, const std::string& name, Upstream& upstream,
               Mailbox& mailbox);

 private:
  [[nodiscard]] std::vector<Path> files_starting(const std::string& start) const;
  void remove(const Path& file);

  Path folder_;
  mutable std::mutex mutex_;
  /// Each is named by its process's ID, a hash of its backend, and its connection's handle.
  std::set<Path> files_;
};

}  // namespace perdure::servers::proxy
