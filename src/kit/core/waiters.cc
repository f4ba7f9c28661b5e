#include "kit/core/waiters.h"

namespace perdure::kit {

void Waiters::add(Arrivals one) {
  const Arrival::Header& header = one.front().header;
  const Place place{header.topic.value_or(header.capability.object.id), ++last_turn_};
  by_holder_.emplace(header.holder, place);
  waiters_.emplace(place, std::move(one));
}

Arrivals Waiters::remove(Place place) {
  const auto woken = woken_objects_.find(place.first);
  if (!woken_calls_.contains(place) && woken != woken_objects_.end() && --woken->second == 0) {
    woken_objects_.erase(woken);
  }
  return take_out(place);
}

Arrivals Waiters::take_out(Place place) {
  Arrivals one = std::move(waiters_.extract(place).mapped());
  by_holder_.erase({one.front().header.holder, place});
  woken_calls_.erase(place);
  return one;
}

std::optional<Waiters::Place> Waiters::next_due() {
  if (!woken_calls_.empty()) return *woken_calls_.begin();
  for (; !woken_objects_.empty(); woken_objects_.erase(woken_objects_.begin())) {
    const std::uint64_t object = woken_objects_.begin()->first;
    const auto oldest = waiters_.lower_bound({object, 0});
    if (oldest != waiters_.end() && oldest->first.first == object) return oldest->first;
  }
  return std::nullopt;
}

void Waiters::waits_on(Place place) {
  if (woken_calls_.erase(place) == 0) woken_objects_.erase(place.first);
}

void Waiters::wake(std::uint64_t object) {
  if (!waiters_.empty()) woken_objects_[object] = waiters_.size();
}

void Waiters::wake_one(std::uint64_t object) {
  if (!waiters_.empty()) ++woken_objects_[object];
}

void Waiters::wake_all(std::uint64_t object) {
  for (auto next = waiters_.lower_bound({object, 0});
       next != waiters_.end() && next->first.first == object; ++next) {
    woken_calls_.insert(next->first);
  }
}

void Waiters::wake_everyone() {
  for (const auto& [place, waiter] : waiters_) woken_calls_.insert(place);
}

void Waiters::wake_handle(const Holder& holder) {
  for (auto next = by_holder_.lower_bound({holder, {}});
       next != by_holder_.end() && next->first == holder; ++next) {
    woken_calls_.insert(next->second);
  }
}

void Waiters::cancel(const Arrival::Header& cancel) {
  const Holder& holder = cancel.holder;
  for (auto next = by_holder_.lower_bound({holder, {}});
       next != by_holder_.end() && next->first == holder; ++next) {
    const Place place = next->second;
    const Arrival::Header& call = at(place).header;
    if (call.connection != cancel.connection || call.ticket != cancel.ticket) continue;
    if (!cancel.is_ending) return mark_cancelled(place);
    take_out(place);
    return;
  }
}

void Waiters::cancel_process(ProcessId process) {
  for (auto next = by_holder_.lower_bound({{process, HandleId{}}, {}});
       next != by_holder_.end() && next->first.process == process; ++next) {
    mark_cancelled(next->second);
  }
}

void Waiters::mark_cancelled(Place place) {
  at(place).header.is_ending = true;
  woken_calls_.insert(place);
}

void Waiters::drop_connection(ConnectionId connection) {
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto& [place, waiter] = *next++;
    if (waiter.front().header.connection == connection) take_out(place);
  }
}

}  // namespace perdure::kit
