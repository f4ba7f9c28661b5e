#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "base/time.h"
#include "servers/storage/operations/lock_turns.h"

namespace perdure::servers::storage {

/// The order in which owners began to wait for a file's locks. The kit's own order will not do:
/// each signal cancels a wait, and its next call joins the back. So an owner keeps its place until
/// it gets a lock or unlocks, as it does at a close. Places are kept only in memory.
class LockPlaces {
 public:
  using Turn = LockTurns::Turn;

  /// It has been refused, and is about to wait.
  void on_refused(std::uint64_t object, const Turn& wanted, Duration now);
  /// It counts as waiting for as long as the result is held.
  [[nodiscard]] std::shared_ptr<const void> on_waiting(std::uint64_t object, const Turn& wanted);
  void leave(std::uint64_t object, const Turn& owner);
  void leave_all(ProcessId process);

  /// The oldest waiter ahead of this one that it would keep out, and that `can_lock` now, or null.
  [[nodiscard]] const Turn* find_senior(std::uint64_t object, const Turn& wanted, Duration now,
                                        const std::function<bool(const Turn&)>& can_lock) const;

 private:
  struct Place {
    Turn wanted;
    std::weak_ptr<const void> wait;
    Duration refused_at{};
  };
  struct Line {
    std::map<std::uint64_t, Place> places;
    /// The keys of those, by process and owner.
    std::map<std::pair<ProcessId, std::int64_t>, std::uint64_t> numbers;
  };

  Place& place_for(std::uint64_t object, const Turn& wanted);

  std::map<std::uint64_t, Line> lines_;
  std::uint64_t last_number_ = 0;
};

}  // namespace perdure::servers::storage
