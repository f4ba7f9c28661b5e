#include "process/checkpoint/output_pace.h"

#include <algorithm>
#include <utility>

namespace perdure::process {
namespace {

/// A checkpoint is followed by this many times as long a rest.
constexpr int rest_factor = 8;
constexpr Duration rest_max = 2s;

}  // namespace

void OutputPace::follow(bool is_computing) {
  if (!is_owed_ || (is_computing && asked_at_)) return;
  const Instant due = is_computing ? quiet_until_ : Instant{};
  if (due >= due_) return;
  due_ = due;
  timer_ = loop_.after(std::max<Duration>(due - loop_.now(), 0s), [this] {
    is_owed_ = false;
    due_ = Instant::max();
    asked_at_ = asked_at_.value_or(loop_.now());
    ask_();
  });
}

void OutputPace::on_appended() {
  const Instant now = loop_.now();
  if (const auto asked_at = std::exchange(asked_at_, std::nullopt)) {
    quiet_until_ = now + std::min<Duration>(rest_factor * (now - *asked_at), rest_max);
  }
}

}  // namespace perdure::process
