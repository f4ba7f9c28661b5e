#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "calls/call.pb.h"
#include "process/calls/call_table.h"

namespace perdure::process {

/// Which of the messages that a process has taken it may have acted on. When it leaves one without
/// an ack, its queue is told, and so does not hand half-done work to the next taker. Also which of
/// those that it has dequeued it has *claimed*, by being given them. The others go back,
/// unless it has peeked at them and may have acted on them.
///
/// It moves on only with the program and the log, so a replay comes to the same state.
class Takes {
 public:
  /// `on_dequeue_acted_on` is called when `claims` has one more such, before the change is made.
  explicit Takes(std::function<void(CallId)> on_dequeue_acted_on)
      : on_dequeue_acted_on_(std::move(on_dequeue_acted_on)) {}

  /// `table` is of the checkpoint's instant.
  void restore(const Checkpoint& checkpoint, const Image& image, const CallTable& table);
  void save(Image& image) const { image.set_claim_before_change(claim_before_change_.value()); }

  /// A call that may have an effect is about to be made.
  void on_call(const Call& call) {
    if (changes_something(call)) on_change();
  }
  void on_change();
  void on_change_for(HandleId handle);
  bool take_change() { return std::exchange(has_changed_, false); }
  void on_answered(const Call& call, const calls::Outcome& outcome);
  /// The program has read the answer of a call that is still in the table.
  void on_given(CallId id, const CallTable& table);
  /// The same, but the call stays there.
  void on_peeked(CallId id, const CallTable& table);
  /// If the program has peeked at this dequeue's message, that counts as acted on.
  void expect_work_on(CallId dequeue);
  [[nodiscard]] bool is_acted_on(CallId dequeue) const { return acted_on_.contains(dequeue); }
  /// The message is claimed or on its way back, so no peek at it counts any more.
  void forget_peek(CallId dequeue) {
    peeked_.erase(dequeue);
    acted_on_.erase(dequeue);
  }
  /// The program has read this take's answer, though the call is still in the table.
  [[nodiscard]] bool was_given(const Call& take) const;
  /// Its message is being given back.
  void on_undone(const Call& take);
  /// The call has left the table.
  void on_claimed(CallId dequeue) { latest_claim_ = std::max(latest_claim_, dequeue); }
  /// It may also be true if a later dequeue was claimed first.
  [[nodiscard]] bool has_changed_since_claim(CallId dequeue) const {
    return dequeue <= claim_before_change_;
  }

  /// The messages that were given on a handle are to outlast its close, until that of `keeper`.
  void keep(HandleId handle, HandleId keeper) { handles_.at(handle).set_kept_by(keeper.value()); }
  /// Nothing unless that is still open.
  [[nodiscard]] std::optional<HandleId> keeper_of(HandleId handle, const CallTable& table) const;
  [[nodiscard]] std::vector<HandleId> keepers(const CallTable& table) const;
  /// Nothing has changed since the latest message of this handle was given.
  [[nodiscard]] bool is_untouched(HandleId handle) const;
  /// It is a close that tells its queue of a change, which an upgrade's farewell would not.
  [[nodiscard]] bool may_set_aside(const Call& call) const;

  [[nodiscard]] calls::Claims claims(const CallTable& table) const;
  /// It holds no more messages than this.
  [[nodiscard]] std::uint64_t held() const { return held_; }
  [[nodiscard]] std::uint64_t acknowledged() const { return acknowledged_; }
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
  std::uint64_t acknowledged_ = 0;
  CallId latest_claim_;
  /// What that was at the latest change.
  CallId claim_before_change_;
  /// Of dequeues, as in calls::Claims.
  std::set<CallId> peeked_;
  std::set<CallId> acted_on_;
  std::function<void(CallId)> on_dequeue_acted_on_;
  /// A message has been given since the last change.
  bool has_fresh_ = false;
  bool has_changed_ = false;
};

}  // namespace perdure::process
