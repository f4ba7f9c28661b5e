#pragma once

#include <functional>
#include <optional>

#include "process/calls/call_table.h"

namespace perdure::process {

/// Where a program is in relation to its upgrade points, whether it has changed anything yet, and
/// whether it is being held at a point so that its life can end there.
class UpgradePoint {
 public:
  /// If an upgrade has started the program, `on_first_change` is called before it records its
  /// first lasting change in this life.
  UpgradePoint(const Upgrade& upgrade, std::function<void()> on_first_change)
      : is_on_trial_(upgrade.stage() == Upgrade::WATCHED),
        is_take_a_change_(upgrade.holds_messages()),
        on_first_change_(std::move(on_first_change)) {}

  void restore(const Image& image);
  void save(Image& image) const;

  /// The program has come to a point. If that `is_prepared` for one upgrade, no later wait counts
  /// as it, since what was saved would be stale at the next.
  void on_arrival(bool is_prepared = false) {
    stands_at_point_ = has_arrived_ = true;
    is_idle_since_point_ = !is_prepared;
    has_skipped_ = false;
  }
  /// It has come to a point that does not count.
  void on_skip() { has_skipped_ = true; }
  /// Its latest point in this life did not count.
  [[nodiscard]] bool has_skipped() const { return has_skipped_; }
  /// At any point, in this life.
  [[nodiscard]] bool has_arrived() const { return has_arrived_; }
  void on_proceed() { stands_at_point_ = false; }
  /// For a program whose other threads may run on while one waits at its point.
  void set_standing(bool stands) { stands_at_point_ = stands; }
  /// Before a call with an effect is recorded.
  void on_call(const Call& call) {
    if ((is_idle_since_point_ || is_on_trial_) && !call.leaves_no_trace) on_change();
    if (is_on_trial_ && is_take_a_change_ && call.is_take()) end_trial();
  }
  /// Before a read starts. A count of a queue would miss the old program's messages, as a take
  /// would, and a query of a lock would find the old program's.
  void on_read(const Call& call) {
    if (is_on_trial_ && is_take_a_change_ && call.counts_messages()) end_trial();
    if (is_on_trial_ && asks_about_a_lock(call)) end_trial();
  }
  /// Before any other change is recorded.
  void on_change();
  [[nodiscard]] bool is_on_trial() const { return is_on_trial_; }
  void on_old_program_holds_none() { is_take_a_change_ = false; }
  void on_message_taken() { is_idle_since_point_ = false; }
  /// The program has been given it, so it is nowhere else. The dequeue may be older than the point.
  void on_message_dequeued() { is_idle_since_point_ = stands_at_point_ = false; }

  /// Another program could take its place, once its writes are answered. `is_blocked` counts a wait
  /// for a message to take, if the program has changed nothing since its upgrade point.
  [[nodiscard]] bool is_reached(const CallTable& table, bool is_blocked) const;

  // A hold is no part of the image, since the program cannot tell.

  [[nodiscard]] bool is_held() const { return is_held_; }
  void set_held(bool is_held) { is_held_ = is_held; }
  /// It is held, or will be once its children and proxies have finished what it gave them.
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  /// Meanwhile: how many bytes it has sent them that they have yet to read.
  [[nodiscard]] std::uint64_t backlog_bytes() const { return is_waiting_ ? backlog_bytes_ : 0; }
  void set_waiting(bool is_waiting, std::uint64_t backlog_bytes = 0) {
    is_waiting_ = is_waiting;
    backlog_bytes_ = backlog_bytes;
  }
  /// It must first run on to its next point, since its handler may only set a flag.
  void on_signal() { is_held_ = is_waiting_ = stands_at_point_ = is_idle_since_point_ = false; }
  /// True if the checkpoint to end with should be asked for now. `mark` is the recorder's.
  bool begin_saving(Mark mark);
  /// That checkpoint has been appended. True if the program is still held, with nothing after it.
  bool finish_saving(Mark mark) {
    const bool is_current = is_saving(mark);
    saving_at_.reset();
    return is_current;
  }
  /// The program is still held where it was when that checkpoint was asked for.
  [[nodiscard]] bool is_saving(Mark mark) const { return saving_at_ == mark && is_held_; }

 private:
  [[nodiscard]] static bool asks_about_a_lock(const Call& call);
  void end_trial();

  bool is_held_ = false;
  bool is_waiting_ = false;
  std::uint64_t backlog_bytes_ = 0;
  bool has_arrived_ = false;
  bool has_skipped_ = false;
  /// How far it had come when that checkpoint was asked for.
  std::optional<Mark> saving_at_;
  /// It has not run on from its latest point.
  bool stands_at_point_ = false;
  /// It has changed nothing and taken no message since that point.
  bool is_idle_since_point_ = false;
  /// An upgrade has started it, and it has changed nothing in this life.
  bool is_on_trial_;
  /// The old program holds messages, which must be back in their places before a take.
  bool is_take_a_change_;
  std::function<void()> on_first_change_;
};

}  // namespace perdure::process
