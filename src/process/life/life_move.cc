// The part of Life that serves a planned move: the giver's halt, and the heir's replay up to it.
// See docs/design/placement.md.

#include "base/invariant.h"
#include "io/loop_lock.h"
#include "process/life/life.h"

namespace perdure::process {

bool Life::holds_up_a_move() const {
  return halt_ == Halt::asked ||
         (is_moving_in_ && (is_rehearsal_ ? !has_reached_end_ : !has_caught_up()));
}

void Life::run_for_move() {
  if (holds_up_a_move()) strand_.set_hurried(true);
  run();
}

// ---- The giver

bool Life::can_halt() const {
  // An upgrade's point needs a checkpoint that no entry follows.
  return has_kernel() && !outside_.is_parallel() && !recorder_.is_broken() &&
         !recorder_.is_holding() && !is_held_ && !point_.is_held() &&
         !history_.is_at(Upgrade::ASKED);
}

void Life::halt(Task on_halted) {
  if (halt_ != Halt::none) return;
  halt_ = Halt::asked;
  on_halted_ = std::move(on_halted);
  run_for_move();
}

void Life::go_on() {
  if (std::exchange(halt_, Halt::none) == Halt::none) return;
  strand_.set_hurried(true);
  run();
}

bool Life::is_at_halt() const {
  if (halt_ == Halt::none || !can_halt()) return false;
  // Nothing in the log would show what an interrupted run has done.
  const bool is_interrupted = proceeded_at_step_ == outside_.tape().position().step();
  return kernel_->state() == State::blocked ||
         (kernel_->state() == State::ready && !is_interrupted);
}

void Life::finish_halt() {
  if (is_unweighed_) weigh();
  // The loop has run meanwhile.
  if (has_stopped_ || !is_at_halt()) return;
  Entry& mark = reused_entry(Entry::kMark);
  mark.mutable_mark();
  outside_.tape().record(mark);
  recorder_.flush();
  halt_ = Halt::done;
  std::exchange(on_halted_, nullptr)();
}

// ---- The heir

void Life::expect_planned_move() {
  is_moving_in_ = true;
  barrier_.leave();
}

void Life::follow_history() {
  INVARIANT(is_rehearsal_);
  find_end_of_log();
  if (!is_restored_) return;
  outside_.tape().on_history_extended();
  run_for_move();
}

void Life::find_end_of_log() {
  const auto& batches = history_.batches();
  const Batch last = batches.empty() ? Batch() : batches.back().batch.decode();
  const Entry& entry =
      last.entries().empty() ? Entry::default_instance() : *last.entries().rbegin();
  last_logged_step_ = entry.step();
  ends_with_mark_ = entry.has_mark();
  has_reached_end_ = false;
}

void Life::on_reached_end() {
  if (!std::exchange(has_reached_end_, true)) events_.on_rehearsed();
}

bool Life::has_unchecked_halt() const {
  return ends_with_mark_ && outside_.clocks().owes_readings();
}

}  // namespace perdure::process
