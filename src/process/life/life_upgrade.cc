// How a life ends at an upgrade point.
#include "process/life/life.h"

namespace perdure::process {

void Life::on_upgrade_changed() {
  outside_.on_upgrade_changed();
  run();
}

void Life::follow_upgrade() {
  const State state = kernel_->state();
  // A parallel program may be waiting at its point.
  if (point_.note_untaken_signal(kernel_->has_untaken_signal())) on_upgrade_changed();
  point_.update_hold(outside_.dispatcher()->table(), history_.is_at(Upgrade::ASKED),
                     state == State::blocked);
  if (state == State::executing || outside_.calls().has_writes_outstanding()) return;
  if (!point_.begin_saving(recorder_.mark())) return;
  facilities_.loop.post(lifetime_.guard([this] {
    if (!has_stopped_) checkpointer_.request(lifetime_.guard([this] { on_parting_checkpoint(); }));
  }));
}

const char* Life::upgrade_obstacle() const {
  if (outside_.calls().table().input_offset() > 0) {
    return "it has read standard input, and a new program would miss what it holds of that";
  }
  if (kernel_->has_untold_failure()) {
    return "a write of its own to a mount has failed, and it has not been told";
  }
  return nullptr;
}

// The saving stays open meanwhile, so any step of the program makes it begin again.
void Life::check_holdings() {
  auto done = [this](bool may_hold) {
    when_settled([this, may_hold] {
      if (has_stopped_) return;
      if (!may_hold && point_.is_saving(recorder_.mark())) outside_.takes().on_none_held();
      outside_.control().on_holdings_checked(outside_.takes());
      checkpointer_.request(lifetime_.guard([this] { on_parting_checkpoint(); }));
    });
  };
  const auto& servers = history_.checkpoint().servers();
  holding_check_.emplace(facilities_.loop, facilities_.client, history_,
                         std::set(servers.begin(), servers.end()), std::move(done));
}

void Life::on_parting_checkpoint() {
  if (outside_.takes().is_uncounted() && !holding_check_) return check_holdings();
  const bool is_current = point_.finish_saving(recorder_.mark());
  const bool may_part = !has_stopped_ && kernel_ && is_current && !is_held_;
  const char* obstacle = may_part ? upgrade_obstacle() : nullptr;
  holding_check_.reset();
  if (has_stopped_ || !kernel_) return;
  if (!may_part) return run();
  if (obstacle == nullptr) return stop(End::parted, {});
  events_.on_upgrade_obstacle(obstacle);
}

}  // namespace perdure::process
