#pragma once

#include "base/fd.h"
#include "lab/rig/rig.h"

namespace perdure::lab {

/// The keeper's end of its socket to the lab.
constexpr int keeper_socket = 3;

/// A Job on this host, run by a keeper (keeper/main.cc). It owns all that the command starts.
class KeptJob final : public Job {
 public:
  /// The job lives in the calling thread's network namespace.
  static Result<std::shared_ptr<KeptJob>> prepare(const Path& keeper, Command command,
                                                  const Path& log);

  KeptJob(pid_t keeper, Fd socket, Path log)
      : keeper_(keeper), socket_(std::move(socket)), log_(std::move(log)) {}
  ~KeptJob() override { finish_killing(); }

  void start() override;
  Result<> wait(Duration limit) override;

  [[nodiscard]] pid_t keeper() const { return keeper_; }
  /// In two halves, so that many jobs can die at once.
  void start_killing();
  void finish_killing();

 private:
  pid_t keeper_;
  Fd socket_;
  Path log_;
};

}  // namespace perdure::lab
