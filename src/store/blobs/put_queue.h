#pragma once

#include <functional>
#include <map>

#include "base/id.h"
#include "base/lifetime.h"
#include "store/blobs/types.h"
#include "store/blobs/window.h"

namespace perdure::store {

/// Bounds the bytes of the puts that are under way, so that a big checkpoint neither overruns the
/// replicas' disks nor holds up small ones. The puts of one turn of the loop are a *group*, and the
/// groups that wait take equal shares of what is let through.
///
/// The later this node's small checkpoints are, the more it has under way. So a slow host or a long
/// round trip delays each of them without making them queue, and a disk that several owners wait
/// for serves the latest most.
class PutQueue {
 public:
  /// Begins a put, which ends by calling or dropping `done`.
  using Start = std::move_only_function<Hold(Task done)>;

  /// `wake` asks for a `step` soon.
  PutQueue(const io::Loop& loop, Urgency urgency, std::function<void()> wake);
  ~PutQueue() { stop(); }
  /// The end of a put then calls nothing.
  void stop() { lifetime_.renew(); }

  /// The Hold keeps the one that `start` gives.
  Hold add(ShardId shard, const PutHints& hints, std::size_t bytes, Start start, Task done);
  /// Drops the shard's puts that have not begun.
  void abandon(ShardId shard);

  [[nodiscard]] std::size_t waiting_bytes() const;
  [[nodiscard]] std::size_t bytes_under_way() const;

  void step();
  void tick();

 private:
  /// In bytes let through for each group, and then in order of arrival.
  using Place = std::pair<std::uint64_t, std::uint64_t>;

  struct Waiting {
    ShardId shard;
    ProcessId process;
    std::optional<Instant> due;
    std::size_t bytes = 0;
    Start start;
    Task done;
    Instant since;
  };

  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool may_begin(const Waiting& put) const;
  /// Of the most overdue put that waits.
  [[nodiscard]] Duration lateness() const;
  void begin(Place place, Waiting put);

  const io::Loop& loop_;
  bool is_bulk_;
  /// Puts that nobody waits for begin together at a tick, and so share their packets and syncs.
  bool gathers_;
  bool is_due_ = false;
  std::function<void()> wake_;
  Window window_;
  std::uint64_t added_ = 0;
  std::uint64_t progress_ = 0;
  std::size_t group_bytes_ = 0;
  /// The bytes that each has under way, if any.
  std::map<ProcessId, std::size_t> under_way_;
  Lifetime lifetime_;
  std::map<Place, Waiting> waiting_;
  std::map<std::uint64_t, Hold> begun_;
};

}  // namespace perdure::store
