#include "store/log/answer_times.h"

#include <algorithm>

namespace perdure::store {
namespace {

constexpr Ticks window_ticks = ticks(500ms);
constexpr int answers_min = 4;
constexpr Duration counted_time_max = 100ms;
/// Going round a partner costs packets and syncs, since the shards' other members differ. So one
/// stall, however long, is no reason for it.
constexpr int strikes_max = 3;
/// After this, one more slow window is enough.
constexpr Ticks slow_ticks = ticks(15s);
/// A slow node takes half as long again as the quickest, and this much more.
constexpr Duration margin = 1500us;
/// Over a slow link, some windows have no answers.
constexpr Ticks quickest_ticks = ticks(1500ms);

}  // namespace

void AnswerTimes::on_answer(NodeId node, Duration taken, bool is_late) {
  Record& record = nodes_[node];
  record.is_late = is_late;
  ++record.answers;
  record.taken += std::min(taken, counted_time_max);
  record.taken_in_full += taken;
}

bool AnswerTimes::is_late(NodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.is_late;
}

bool AnswerTimes::is_slow(NodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second.rest > 0;
}

void AnswerTimes::find_quickest(NodeId self) {
  Duration quickest = Duration::max();
  int followers = 0;
  for (const auto& [node, record] : nodes_) {
    if (node == self || record.answers == 0) continue;
    quickest = std::min(quickest, record.taken_in_full / record.answers);
    ++followers;
  }
  if (followers >= 2) {
    quickest_ = quickest;
    quickest_at_ = ticks_;
  } else if (ticks_ - quickest_at_ >= quickest_ticks) {
    quickest_ = {};
  }
}

bool AnswerTimes::tick(NodeId self) {
  if (++ticks_ % window_ticks != 0) return false;
  find_quickest(self);
  // The owner's own answers take no round trip. And when all are slow, none is.
  Duration quickest = std::chrono::hours(1);
  for (const auto& [node, record] : nodes_) {
    if (node == self || record.answers < answers_min) continue;
    quickest = std::min(quickest, record.taken / record.answers);
  }
  bool has_changed = false;
  for (auto& [node, record] : nodes_) {
    const bool was_slow = record.rest > 0;
    record.rest -= std::min(record.rest, window_ticks);
    if (node != self && record.answers >= answers_min) {
      const bool lags = record.taken / record.answers > quickest + quickest / 2 + margin;
      record.strikes = lags ? std::min(record.strikes + 1, strikes_max) : 0;
      record.rest = record.strikes == strikes_max ? slow_ticks : 0;
    }
    record.answers = 0;
    record.taken = record.taken_in_full = {};
    has_changed |= was_slow != (record.rest > 0);
  }
  return has_changed;
}

}  // namespace perdure::store
