#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "kit/core/arrival.h"

namespace perdure::kit {

/// Calls that wait for an object to change, in the order in which they began to.
///
/// Nothing here is durable: a client sends its unanswered calls again on every new connection.
class Waiters {
 public:
  /// (object or topic, turn)
  using Place = std::pair<std::uint64_t, std::uint64_t>;

  /// These take and give a list of one.
  void add(Arrivals one);
  Arrivals remove(Place place);
  [[nodiscard]] Arrival& at(Place place) { return waiters_.at(place).front(); }

  /// A call that is worth another try. The caller then removes it, or says that it `waits_on`.
  [[nodiscard]] std::optional<Place> next_due();
  void waits_on(Place place);
  [[nodiscard]] bool is_woken(std::uint64_t object) const {
    return woken_objects_.contains(object);
  }
  /// Some are due for a reason of their own, such as a cancel.
  [[nodiscard]] bool has_woken_calls() const { return !woken_calls_.empty(); }

  void wake(std::uint64_t object);
  void wake_one(std::uint64_t object);
  void wake_all(std::uint64_t object);
  void wake_everyone();
  /// A write of this handle has completed, so a copy of it from another connection can go.
  void wake_handle(const Holder& holder);
  void cancel(const Arrival::Header& cancel);
  void cancel_process(ProcessId process);
  void drop_connection(ConnectionId connection);

 private:
  Arrivals take_out(Place place);
  void mark_cancelled(Place place);

  std::uint64_t last_turn_ = 0;
  std::map<Place, Arrivals> waiters_;
  std::set<std::pair<Holder, Place>> by_holder_;
  /// With how many of its waiters may go on.
  std::map<std::uint64_t, std::size_t> woken_objects_;
  std::set<Place> woken_calls_;
};

}  // namespace perdure::kit
