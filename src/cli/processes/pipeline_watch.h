#pragma once

#include <csignal>

#include "base/fd.h"

namespace perdure::cli {

/// For a feeder in its pipeline's process group: tells whether the writer of standard input had
/// finished before a signal came. If not, the signal may have killed it, and the end is a false
/// one.
///
/// An epoll set lists events in the order of their arrival, however late it is asked.
class PipelineWatch {
 public:
  /// Holds back the signals that end a job, so make it before any thread.
  PipelineWatch();

  /// Readable once `settle` has something to do. -1 if there is nothing to watch.
  [[nodiscard]] int fd() const { return events_.get(); }
  /// Ends this process if a signal was first. If the writer's end was, it leaves the job.
  void settle();

 private:
  void release_signals();

  sigset_t held_{};
  Fd signals_;
  Fd events_;
  bool is_settled_ = false;
};

}  // namespace perdure::cli
