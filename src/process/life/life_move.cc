// The part of Life that serves a planned move: the giver's marks, and the heir's replay up to them.
// See docs/design/placement.md.

#include "base/invariant.h"
#include "io/loop_lock.h"
#include "process/life/life.h"

namespace perdure::process {

// ---- The giver

bool Life::can_halt() const {
  // An upgrade's point needs a checkpoint that no entry follows.
  return has_kernel() && !outside_.is_parallel() && !recorder_.is_broken() && !is_held_ &&
         !point_.is_held() && !history_.is_at(Upgrade::ASKED);
}

void Life::mark() {
  const bool has_news = is_unweighed_ || (checkpointer_.has_run_since_last() &&
                                          marked_step_ != outside_.tape().position().step());
  if (halt_ != Halt::none || (!has_news && !recorder_.has_unflushed())) return;
  owes_mark_ = true;
  run();
}

void Life::halt() {
  if (halt_ != Halt::none) return;
  halt_ = Halt::asked;
  run();
}

void Life::go_on() {
  if (std::exchange(halt_, Halt::none) != Halt::none) run();
}

bool Life::is_at_halt() const {
  if (halt_ == Halt::none || !can_halt()) return false;
  // Nothing in the log would show what an interrupted run has done.
  const bool is_interrupted = proceeded_at_step_ == outside_.tape().position().step();
  return kernel_->state() == State::blocked ||
         (kernel_->state() == State::ready && !is_interrupted);
}

bool Life::follow_move() {
  if (std::exchange(owes_mark_, false) && kernel_) {
    if (is_unweighed_) weigh();
    if (has_stopped_) return true;
    if (can_halt()) record_mark(false);
  }
  if (halt_ == Halt::asked && is_at_halt()) {
    record_mark(true);
    halt_ = Halt::done;
  }
  return halt_ == Halt::done;
}

void Life::record_mark(bool is_halt) {
  Entry& mark = reused_entry(Entry::kMark);
  mark.mutable_mark()->set_is_halt(is_halt);
  marked_step_ = outside_.tape().record(mark).step();
  recorder_.flush();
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
  run();
}

void Life::find_end_of_log() {
  const auto& batches = history_.batches();
  const Batch last = batches.empty() ? Batch() : batches.back().batch.decode();
  const Entry& entry =
      last.entries().empty() ? Entry::default_instance() : *last.entries().rbegin();
  last_logged_step_ = entry.step();
  last_mark_ = entry.has_mark() ? std::optional(entry.mark()) : std::nullopt;
  has_reached_end_ = false;
}

void Life::on_reached_end() {
  if (!std::exchange(has_reached_end_, true)) events_.on_rehearsed();
}

bool Life::has_unchecked_halt() const {
  return last_mark_ && last_mark_->is_halt() && outside_.clocks().owes_readings();
}

}  // namespace perdure::process
