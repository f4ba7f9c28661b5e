#include "kit/core/in_flight.h"

#include <utility>

namespace perdure::kit {

void InFlight::add(std::uint64_t record, std::span<const std::uint64_t> subjects) {
  last_ = record;
  for (const std::uint64_t subject : subjects) add_key(subject);
}

void InFlight::add(ProcessId process) { add_key(std::hash<ProcessId>()(process)); }

void InFlight::add_key(std::uint64_t key) {
  if (!is_empty() && std::exchange(records_[key], last_) != last_) {
    by_record_.emplace_back(last_, key);
  }
}

void InFlight::on_committed(std::uint64_t record) {
  committed_ = record;
  for (; !by_record_.empty() && by_record_.front().first <= record; by_record_.pop_front()) {
    const auto [added_at, key] = by_record_.front();
    if (records_.at(key) == added_at) records_.erase(key);
  }
}

bool InFlight::holds_up(ProcessId process) const {
  return has_changed(std::hash<ProcessId>()(process));
}

bool InFlight::has_changed(std::uint64_t subject) const {
  return everything_ > committed_ || records_.contains(subject);
}

}  // namespace perdure::kit
