#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "io/loop.h"
#include "store/store.h"
#include "volumes/volumes.pb.h"

namespace perdure::volumes {

/// It has only its version.
[[nodiscard]] Record empty_record();

/// What a volume shard's log says, as far as it has been read.
struct Contents {
  void read(store::LogIndex index, std::string_view payload);

  std::map<std::string, Volume> volumes;
  /// A record that cannot be read. Nothing may then be judged by the rest.
  Result<> soundness;
};

/// One ballot of a volume shard. It logs its volumes' positions, and decides which incarnation of
/// each may serve. models/pinned_volume.pml has the rules.
class VolumeLog {
 public:
  using Respond = std::move_only_function<void(Reply)>;

  /// No earlier owner confirmed a lease that was asked for after `elected_at`.
  VolumeLog(io::Loop& loop, store::Store& store, ShardId shard, Instant elected_at,
            Contents contents);

  /// Any request but a WATCH. `respond` is dropped if the shard is lost first.
  void serve(const Request& request, Respond respond);
  void on_committed(store::LogIndex through);

 private:
  struct State {
    /// As appended, which may be ahead of what is committed.
    Volume volume;
    /// Of the record that last changed it.
    store::LogIndex index;
    /// When the leases of its present incarnation end, and those of all earlier ones.
    Instant leased_until;
    Instant earlier_leased_until;
  };

  [[nodiscard]] State& state_of(const std::string& volume);
  void log_position(const Request& request, Respond respond);
  void retire(State& state, Respond respond);
  void append(State& state);
  /// Once that record is committed, and no sooner than `at`.
  void respond_after(store::LogIndex index, Instant at, Reply reply, Respond respond);

  io::Loop& loop_;
  store::Store& store_;
  ShardId shard_;
  Instant inherited_leases_end_;
  std::map<std::string, State> states_;
  store::LogIndex committed_;
  std::multimap<store::LogIndex, Task> awaiting_commit_;
  std::list<Hold> awaiting_time_;
  /// The log that it adopted may be of any length, so its first record is a summary.
  std::size_t records_until_summary_ = 0;
  Lifetime lifetime_;
};

}  // namespace perdure::volumes
