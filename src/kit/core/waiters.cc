#include "kit/core/waiters.h"

namespace perdure::kit {

void Waiters::add(const Holder& holder, Arrival arrival) {
  const Place place{arrival.call.request().capability().object(), ++last_turn_};
  waiters_.emplace(place, Waiter{holder, std::move(arrival)});
  by_holder_.emplace(holder, place);
}

void Waiters::remove(Place place) {
  by_holder_.erase({waiters_.extract(place).mapped().holder, place});
  woken_calls_.erase(place);
}

std::optional<Waiters::Place> Waiters::next_due() {
  if (!woken_calls_.empty()) return *woken_calls_.begin();
  for (; !woken_objects_.empty(); woken_objects_.erase(woken_objects_.begin())) {
    const std::uint64_t object = *woken_objects_.begin();
    const auto oldest = waiters_.lower_bound({object, 0});
    if (oldest != waiters_.end() && oldest->first.first == object) return oldest->first;
  }
  return std::nullopt;
}

void Waiters::waits_on(Place place) {
  if (woken_calls_.erase(place) == 0) woken_objects_.erase(place.first);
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

void Waiters::cancel(ConnectionId connection, const calls::Cancel& cancel) {
  const Holder holder{ProcessId::parse(cancel.process()).value_or(ProcessId{}),
                      HandleId{cancel.handle()}};
  for (auto next = by_holder_.lower_bound({holder, {}});
       next != by_holder_.end() && next->first == holder; ++next) {
    const Place place = next->second;
    if (at(place).connection == connection && at(place).call.ticket() == cancel.ticket()) {
      return cancel.abandon() ? remove(place) : mark_cancelled(place);
    }
  }
}

void Waiters::cancel_process(ProcessId process) {
  for (auto next = by_holder_.lower_bound({{process, HandleId{}}, {}});
       next != by_holder_.end() && next->first.process == process; ++next) {
    mark_cancelled(next->second);
  }
}

void Waiters::mark_cancelled(Place place) {
  waiters_.at(place).arrival.call.set_cancelled(true);
  woken_calls_.insert(place);
}

void Waiters::drop_connection(ConnectionId connection) {
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto& [place, waiter] = *next++;
    if (waiter.arrival.connection == connection) remove(place);
  }
}

}  // namespace perdure::kit
