#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "kit/service.h"

namespace perdure::kit {

/// Issued by a server for each link that it accepts.
using ConnectionId = Id<struct ConnectionTag>;

/// A call, and the connection that it came on.
struct Arrival {
  ConnectionId connection;
  /// The client's own number for that connection, which fences compare.
  std::uint64_t connection_number = 0;
  calls::Call call;
};

/// Calls that wait for an object to change, in the order in which they began to.
///
/// Nothing here is durable: a client sends its unanswered calls again on every new connection.
class Waiters {
 public:
  /// (object, turn)
  using Place = std::pair<std::uint64_t, std::uint64_t>;

  void add(const Holder& holder, Arrival arrival);
  [[nodiscard]] const Arrival& at(Place place) const { return waiters_.at(place).arrival; }
  void remove(Place place);

  /// A call that is worth another try. The caller then removes it, or says that it `waits_on`.
  [[nodiscard]] std::optional<Place> next_due();
  void waits_on(Place place);

  void wake(std::uint64_t object) { woken_objects_.insert(object); }
  void wake_all(std::uint64_t object);
  void wake_everyone();
  /// A write of this handle has completed, so a copy of it from another connection can go.
  void wake_handle(const Holder& holder);
  void cancel(ConnectionId connection, const calls::Cancel& cancel);
  void cancel_process(ProcessId process);
  void drop_connection(ConnectionId connection);

 private:
  struct Waiter {
    Holder holder;
    Arrival arrival;
  };

  void mark_cancelled(Place place);

  std::uint64_t last_turn_ = 0;
  std::map<Place, Waiter> waiters_;
  std::set<std::pair<Holder, Place>> by_holder_;
  std::set<std::uint64_t> woken_objects_;
  std::set<Place> woken_calls_;
};

}  // namespace perdure::kit
