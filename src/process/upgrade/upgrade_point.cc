#include "process/upgrade/upgrade_point.h"

#include <set>

#include "perdure/ops.h"

namespace perdure::process {
namespace {

bool is_waiting_take(const Call& call) {
  return call.may_wait() && call.code == PERDURE_OP_TAKE_WAIT;
}

/// Such as a dequeue. It might never settle, or else take effect with nobody left to be told.
bool is_waiting_change(const Call& call) {
  return call.may_wait() && call.is_write() && !is_waiting_take(call);
}

bool is_uncollected_dequeue(const Call& call) { return call.has_message() && !call.is_take(); }

/// Only the program can end that wait, so to hold it until the write is answered would freeze it.
bool has_write_behind_a_wait(const CallTable& table) {
  std::set<HandleId> waiting;
  for (const Call& call : table.unanswered()) {
    const bool must_be_answered = call.is_write() && !is_waiting_take(call);
    if (must_be_answered && waiting.contains(call.handle)) return true;
    if (call.may_wait() && !call.cancelled) waiting.insert(call.handle);
  }
  return false;
}

}  // namespace

void UpgradePoint::restore(const Image& image) {
  stands_at_point_ = image.stands_at_point();
  is_idle_since_point_ = image.idle_since_point();
}

void UpgradePoint::save(Image& image) const {
  image.set_stands_at_point(stands_at_point_);
  image.set_idle_since_point(is_idle_since_point_);
}

void UpgradePoint::on_change() {
  is_idle_since_point_ = false;
  end_trial();
}

bool UpgradePoint::asks_about_a_lock(const Call& call) { return call.code == PERDURE_OP_TEST_LOCK; }

void UpgradePoint::end_trial() {
  if (std::exchange(is_on_trial_, false)) on_first_change_();
}

bool UpgradePoint::begin_saving(Mark mark) {
  if (!is_held_ || saving_at_) return false;
  saving_at_ = mark;
  return true;
}

bool UpgradePoint::is_reached(const CallTable& table, bool is_blocked) const {
  const bool is_idle = is_blocked && is_idle_since_point_ && table.has_unanswered(is_waiting_take);
  return (stands_at_point_ || is_idle) && !has_write_behind_a_wait(table) &&
         !table.has_unanswered(is_waiting_change) &&
         std::ranges::none_of(table.calls(), is_uncollected_dequeue);
}

}  // namespace perdure::process
