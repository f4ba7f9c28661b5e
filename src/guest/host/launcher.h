#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "base/fd.h"
#include "base/result.h"
#include "guest/code/code_survey.h"
#include "guest/host/core_limit.h"

namespace perdure::guest {

/// Starts and ends the host processes that programs run in. A node has one, which must outlive its
/// address spaces. Any thread may call it.
///
/// The node must not ignore SIGCHLD, or wait for children that are not its own: a process ID names
/// a stub only until this class reaps it.
class Launcher {
 public:
  static Result<std::unique_ptr<Launcher>> create();

  /// Starts a stub that holds these descriptors and no others. `trace` may be -1.
  Result<pid_t> spawn(int channel, int sender, int trace, int shared_memory);
  /// Kills it, and returns without waiting for its memory to be freed.
  void dispose(pid_t pid);

  [[nodiscard]] CodeSurveys& surveys() { return surveys_; }

  /// The host processes that are lost, and not yet destroyed. While there are none, nobody need ask
  /// each of its own.
  std::atomic<std::size_t> lost_count = 0;

 private:
  Launcher(Fd stub, Fd lifeline);
  void reap(const std::stop_token& stop);

  Fd stub_;
  /// The only writing end of a pipe. When it closes, Linux kills every stub.
  Fd lifeline_;
  /// For `spawn_with`.
  std::string user_map_;
  CodeSurveys surveys_;
  CoreLimit core_limit_;

  std::mutex mutex_;
  std::condition_variable_any killed_changed_;
  std::deque<pid_t> killed_;
  std::jthread reaper_;
};

}  // namespace perdure::guest
