#pragma once

#include "base/fifo.h"
#include "process/log/recorder.h"

namespace perdure::process {

/// Holds back a live process's effects until the log entries that caused them are committed.
class OutputCommit {
 public:
  explicit OutputCommit(Recorder& recorder) : recorder_(recorder) {}

  /// Runs `effect` once all that has been recorded so far is committed, which may be at once.
  void after_commit(Task effect);
  /// Something waits for all that has been recorded so far.
  void hurry() {
    if (recorder_.mark() > committed_) recorder_.hurry();
  }
  void on_committed(Mark mark);

 private:
  struct Effect {
    Mark causes;
    Task run;
  };

  Recorder& recorder_;
  Mark committed_;
  /// In the order of their causes.
  Fifo<Effect, 1> effects_;
};

}  // namespace perdure::process
