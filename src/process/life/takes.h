#pragma once

#include <map>

#include "calls/call.pb.h"
#include "process/life/call_table.h"

namespace perdure::process {

/// Which of the messages that a process has taken it may have acted on. When it leaves one without
/// an ack, its queue is told, and so does not hand half-done work to the next taker. Also which of
/// those that it has dequeued it has *claimed*, by being given them. The others go back.
///
/// It moves on only with the program and the log, so a replay comes to the same state.
class Takes {
 public:
  /// `table` is of the checkpoint's instant.
  void restore(const Checkpoint& checkpoint, const CallTable& table);

  /// A call that may have an effect is about to be made.
  void on_call(const Call& call) {
    if (has_fresh_ && changes_something(call)) on_change();
  }
  void on_change();
  void on_change_for(HandleId handle);
  void on_answered(const Call& call, const calls::Outcome& outcome);
  /// The program has read the answer of a call that is still in the table.
  void on_given(CallId id, const CallTable& table);
  /// The program has read this take's answer, though the call is still in the table.
  [[nodiscard]] bool was_given(const Call& take) const;
  /// Its message is being given back.
  void on_undone(const Call& take);
  /// The call has left the table.
  void on_claimed(CallId dequeue) { latest_claim_ = std::max(latest_claim_, dequeue); }

  [[nodiscard]] calls::Claims claims(const CallTable& table) const;
  /// It holds no more messages than this.
  [[nodiscard]] std::uint64_t held() const { return held_; }
  /// Release 0.1.0 began the process, so `held` says nothing until `on_none_held`.
  [[nodiscard]] bool is_uncounted() const { return held_ > uncounted / 2; }
  void on_none_held() { held_ = 0; }
  /// For the process's end, or for the close of one handle.
  [[nodiscard]] calls::Parting parting(const CallTable& table) const;
  [[nodiscard]] calls::Parting parting_with(HandleId handle, const CallTable& table) const;

 private:
  /// No number of acks brings it near 0.
  static constexpr std::uint64_t uncounted = UINT64_MAX / 2;

  static bool changes_something(const Call& call);

  std::map<HandleId, calls::Parting::Takes> handles_;
  std::uint64_t held_ = 0;
  CallId latest_claim_;
  /// A message has been given since the last change.
  bool has_fresh_ = false;
};

}  // namespace perdure::process
