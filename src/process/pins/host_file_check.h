#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "host/query.h"
#include "io/timer.h"
#include "process/life/image.pb.h"

namespace perdure::process {

/// Compares the files that a node's resumed processes have loaded with what the host has now.
///
/// Processes that resume together share one job, which looks at each path once. No process waits
/// for it. One that lasts long may have met a share that hangs, so the next does not wait either.
class HostFileCheck {
 public:
  struct Request {
    /// As in host::Viewer.
    uid_t uid = 0;
    gid_t gid = 0;
    std::vector<LoadedFile> files;
  };
  /// With the paths that are gone or have other bytes, in the request's order.
  using Done = std::function<void(std::vector<std::string> changed)>;

  HostFileCheck(io::Loop& loop, io::Worker& worker, const host::HiddenPaths& hidden)
      : loop_(loop), worker_(worker), hidden_(hidden), rest_(loop, [this] { start_job(); }) {}

  /// It looks at the files after this call, never before.
  void check(Request request, Done done);

 private:
  /// LoadedFile::content by LoadedFile::version.
  using Contents = std::map<std::uint64_t, std::uint64_t>;

  void start_job();

  io::Loop& loop_;
  io::Worker& worker_;
  const host::HiddenPaths& hidden_;
  /// For the next job.
  std::vector<Request> requests_;
  std::vector<Done> waiters_;
  /// Runs during and after each job, so that a restart's thousands of processes share a few.
  io::Timer rest_;
  /// Passed from job to job. Without it, each after a failover would hash the same libraries.
  Contents contents_;
  Lifetime lifetime_;
};

/// What to tell the operator of a process that has loaded these "host" or "mounted" files.
[[nodiscard]] std::string warning_of_changed(std::string_view kind,
                                             const std::vector<std::string>& paths);

}  // namespace perdure::process
