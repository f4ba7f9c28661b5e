#pragma once

#include <optional>
#include <string>

#include "process/history/history.h"
#include "remote/remote.pb.h"

namespace perdure::node {

/// Times a process's wait for room on its shard's disks, and explains it.
class RoomWait {
 public:
  void on_tick(Instant now, bool waits);

  [[nodiscard]] bool is_waiting() const { return since_.has_value(); }
  [[nodiscard]] bool has_lasted(Duration time, Instant now) const {
    return since_ && now - *since_ >= time;
  }
  /// Shorter waits are only for dead blobs to be reclaimed.
  [[nodiscard]] bool is_long(Instant now) const { return has_lasted(5s, now); }
  /// How long it has been since it last waited.
  [[nodiscard]] Duration had_room_for(Instant now) const {
    return last_seen_ ? now - *last_seen_ : Duration::max();
  }

  /// For the operator, once it is long.
  [[nodiscard]] static std::string report();
  [[nodiscard]] remote::Stuck explain(process::History& history, Instant now) const;

 private:
  std::optional<Instant> since_;
  std::optional<Instant> last_seen_;
};

}  // namespace perdure::node
