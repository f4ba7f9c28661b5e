#include "node/admission.h"

#include <algorithm>

namespace perdure::node {
namespace {

/// What may run unsaved on a node that has yet to show how much it can store.
constexpr std::size_t trial_bytes = 48 << 20;
constexpr std::size_t admitted_min = 4;
constexpr std::size_t admitted_max = 256;
/// Long enough for most programs to load, and to fill their heap, on a machine that is not busy.
constexpr Duration settling_time = 100ms;
constexpr Duration settling_time_max = 1s;

/// Starts yield to checkpoints that are this late.
constexpr Duration delay_allowed = 500ms;
/// Each second that they have yielded beyond this allows the checkpoints to be a second later.
constexpr Duration patience = 10s;
constexpr Duration stretch_max = 12s;
/// However late checkpoints are, one process starts this often.
constexpr Duration start_gap_max = 5s;
constexpr Duration memory_check_every = 250ms;

}  // namespace

Hold Admission::apply(Applicant applicant) {
  waiting_.emplace(++last_ticket_, std::move(applicant));
  review_after({});
  return Hold([this, ticket = last_ticket_] {
    waiting_.erase(ticket);
    if (admitted_.erase(ticket) > 0 && !waiting_.empty()) review_after({});
  });
}

bool Admission::is_busy() const { return admitted_.size() >= admitted_min; }

void Admission::on_first_checkpoint(std::size_t bytes) {
  usual_bytes_ = ((usual_bytes_ * 7) + bytes) / 8 + 1;
}

std::size_t Admission::room(const Load& load) const {
  std::size_t bytes = load.is_congested ? load.capacity : std::max(load.capacity, trial_bytes);
  // Quick disks are kept busy while programs load, by a queue that they clear in another second.
  if (bytes > trial_bytes) bytes += (bytes - trial_bytes) / 2;
  return std::clamp(bytes / usual_bytes_, admitted_min, admitted_max);
}

void Admission::review_after(Duration delay) {
  timer_ = loop_.after(delay, [this] { review(); });
}

bool Admission::must_yield(Instant now, Duration delay) {
  const Duration passed = now - std::exchange(reviewed_at_, now);
  yielded_ =
      std::clamp(yielded_ + (is_yielding_ ? passed : -passed / 2), {}, patience + stretch_max);
  const Duration stretch = std::max(yielded_ - patience, Duration{});
  is_yielding_ = !waiting_.empty() && delay > delay_allowed + stretch;
  return is_yielding_;
}

bool Admission::admit(Instant now, const Load& load) {
  const bool yields = must_yield(now, load.delay);
  for (auto first = waiting_.begin(); first != waiting_.end();) {
    if (admitted_.size() >= room(load)) return false;
    if (yields && started_at_ && now - *started_at_ < start_gap_max) return false;
    if (!first->second.has_memory()) {
      ++first;
      continue;
    }
    started_at_ = now;
    auto next = waiting_.extract(first);
    (admitted_[next.key()] = {std::move(next.mapped()), now}).applicant.start();
    first = waiting_.upper_bound(next.key());
  }
  is_yielding_ = false;
  return true;
}

void Admission::review() {
  const Instant now = loop_.now();
  const bool is_only_memory = admit(now, load_());
  if (waiting_.empty()) return;
  for (auto& [ticket, one] : admitted_) {
    if (one.is_hurried || now - one.since < settling_time) continue;
    one.is_hurried = one.applicant.hurry(now - one.since >= settling_time_max);
  }
  review_after(is_only_memory && admitted_.empty() ? memory_check_every : settling_time / 4);
}

}  // namespace perdure::node
