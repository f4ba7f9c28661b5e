// How a life ends at an upgrade point.
#include "process/life/life.h"

namespace perdure::process {
namespace {

/// As long as an exit waits for a peer.
constexpr Duration peer_wait_max = 60s;

}  // namespace

void Life::on_upgrade_changed() {
  outside_.on_upgrade_changed();
  reader_wait_.reset();
  if (!history_.is_at(Upgrade::ASKED)) point_.set_waiting(false);
  run();
}

bool Life::can_stop_for_upgrade() {
  const kernel::Stance stance = kernel_->stance();
  if (stance.waits_at_point || outside_.is_parallel()) point_.set_standing(stance.waits_at_point);
  reader_wait_.follow(stance);
  const bool is_blocked = point_.is_held() || kernel_->state() == State::blocked;
  point_.set_waiting(!stance.is_barred && point_.is_reached(outside_.calls().table(), is_blocked),
                     stance.pipes.owed_bytes);
  return point_.is_waiting() && !stance.has_requests && reader_wait_.is_over(stance);
}

void Life::on_peer_stalled() {
  if (has_stopped_ || !kernel_) return;
  events_.on_upgrade_obstacle("a peer on the network has yet to take what the program has sent");
}

void Life::follow_upgrade() {
  point_.set_held(history_.is_at(Upgrade::ASKED) && can_stop_for_upgrade());
  const LoggedCalls& calls = outside_.calls();
  const auto is_send = [](const Call& call) { return call.has_effect() && !call.is_to_server(); };
  if (point_.is_held() && calls.table().has_unanswered(is_send)) {
    peer_wait_.set_by(facilities_.loop.now() + peer_wait_max);
  } else {
    peer_wait_.cancel();
  }
  if (!point_.is_held() || kernel_->state() == State::executing) return;
  if (calls.has_writes_outstanding() ||
      calls.table().has_unanswered(std::bind_front(&Takes::may_set_aside, &outside_.takes()))) {
    return;
  }
  if (!point_.begin_saving(recorder_.mark())) return;
  facilities_.loop.post(lifetime_.guard([this] {
    if (!has_stopped_) request_parting_checkpoint();
  }));
}

const char* Life::upgrade_obstacle() const {
  if (outside_.calls().table().input_offset() > 0) {
    return "it has read standard input, and a new program would miss what it holds of that";
  }
  if (kernel_->has_untold_failure()) {
    return "a write of its own to a mount has failed, and it has not been told";
  }
  const kernel::Stance stance = kernel_->stance();
  if (stance.has_busy_heir) {
    return "a thread is still busy, and may have a message from one that dequeued it and ended "
           "without an upgrade point";
  }
  if (stance.pipes.owed_bytes > 0 || stance.pipes.is_input_owed) {
    return "it or a child has stopped reading a pipe or socket, and what is left there would be "
           "lost";
  }
  return nullptr;
}

// The saving stays open meanwhile, so any step of the program makes it begin again.
void Life::check_holdings() {
  auto done = [this](HoldingCheck::Verdict verdict) {
    when_settled([this, may_hold = verdict != HoldingCheck::Verdict::none_held] {
      if (has_stopped_) return;
      if (!may_hold && point_.is_saving(recorder_.mark())) outside_.takes().on_none_held();
      outside_.control().on_holdings_checked(outside_.takes());
      request_parting_checkpoint();
    });
  };
  const auto& servers = history_.checkpoint().servers();
  holding_check_.emplace(facilities_.loop, facilities_.client, history_,
                         std::set(servers.begin(), servers.end()), std::move(done));
}

void Life::request_parting_checkpoint() {
  checkpointer_.request(
      lifetime_.guard([this] { when_settled([this] { on_parting_checkpoint(); }); }));
}

void Life::on_parting_checkpoint() {
  if (outside_.takes().is_uncounted() && !holding_check_) return check_holdings();
  const bool is_current = point_.finish_saving(recorder_.mark());
  const bool may_part = !has_stopped_ && kernel_ && is_current && !is_held_;
  const char* obstacle = may_part ? upgrade_obstacle() : nullptr;
  holding_check_.reset();
  if (has_stopped_ || !kernel_) return;
  if (!may_part) return run();
  if (obstacle == nullptr) return stop(End::parted, kernel_->name_leftovers());
  events_.on_upgrade_obstacle(obstacle);
}

}  // namespace perdure::process
