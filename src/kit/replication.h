#pragma once

#include <string>
#include <vector>

#include "volumes/record_log.h"

namespace perdure::kit {

/// What a back end adds if its folder is a copy of a replicated volume. Its `commit` then only
/// makes records, which the server logs in the volume's shard. Its `flush` and `upkeep` do
/// nothing until all of those are committed there.
class Replication {
 public:
  struct Record {
    volumes::Stamp stamp;
    std::string bytes;
  };

  virtual ~Replication() = default;

  [[nodiscard]] virtual VolumeId volume() const = 0;
  /// What the copy has on its disk.
  [[nodiscard]] virtual volumes::Stamp flushed() const = 0;
  /// Those that have been made and not yet logged. The server empties it between batches.
  [[nodiscard]] virtual std::vector<Record>& records() = 0;
  /// The index of the last that has been made, and of the last that is known to be committed.
  [[nodiscard]] virtual std::uint64_t last_made() const = 0;
  [[nodiscard]] virtual std::uint64_t last_committed() const = 0;
  [[nodiscard]] virtual bool is_all_committed() const = 0;

  // These are safe while a batch runs on another thread.

  virtual void set_committed(std::uint64_t index) = 0;
  virtual void set_shard_room(volumes::Room room) = 0;
  /// The next batch asks every copy for a digest.
  virtual void compare_copies() = 0;
  /// When this copy last took one, since 1970. At first, when it was made.
  [[nodiscard]] virtual Duration compared_at() const = 0;
  /// Long background work ends early, since the server is stopping.
  virtual void interrupt() = 0;
};

}  // namespace perdure::kit
