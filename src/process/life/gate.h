#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/lifetime.h"
#include "process/life/mark.h"

namespace perdure::process {

/// The output gate: nothing with an outside effect passes until its causes are committed.
///
/// A read has no effect, so it needs no commit. But it keeps its place on its handle, and a later
/// write there waits until the read's result is committed: otherwise a replay could make the read
/// again, and see that write.
class Gate {
 public:
  struct Events {
    /// The call may leave. Must not call back into the gate.
    std::function<void(CallId)> release;
    /// Something waits for entries that may not have been sent to the log yet.
    std::function<void()> hurry;
  };

  explicit Gate(Events events) : events_(std::move(events)) {}

  [[nodiscard]] Mark committed() const { return committed_; }

  void admit_read(CallId call, HandleId handle);
  void admit_write(CallId call, HandleId handle, Mark causes);
  /// A released read has its result, in the entry at `result`.
  void on_read_answered(HandleId handle, Mark result);
  /// Runs `effect` once `causes` is committed, which may be at once. It does not hurry.
  void after(Mark causes, Task effect);

  void on_committed(Mark mark);

 private:
  struct Waiting {
    CallId call;
    bool is_write = false;
    Mark causes;
  };
  struct Lane {
    std::deque<Waiting> waiting;
    std::size_t reads_out = 0;
  };
  using Lanes = std::map<HandleId, Lane>;

  void admit(HandleId handle, Waiting waiting);
  void drain(Lanes::iterator lane);

  Events events_;
  Mark committed_;
  Lanes lanes_;
  std::multimap<Mark, Task> effects_;
};

}  // namespace perdure::process
