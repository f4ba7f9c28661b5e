#pragma once

#include <boost/container/flat_map.hpp>

#include "base/id.h"
#include "store/timing.h"
#include "store/wire.pb.h"

namespace perdure::store {

/// How far this node's disk has come, and how far it has seen its peers' disks come. So a disk that
/// has gone back is found out, however many others have (journal/old-disks.md).
///
/// Each batch of the write-ahead log has a *stamp*. Each start begins a *run* of stamps, at the
/// wall time in microseconds, so a copy of the disk does not repeat those of the original. Peers
/// are told the stamps that are durable, and save them with their own next batch. A disk whose runs
/// lack a stamp that somebody has seen is old. A wrong clock may hide an old disk, or cost an empty
/// one a second proof.
class Lineage {
 public:
  /// An earlier release's disk `has_logs`, but no runs.
  Lineage(wire::Lineage saved, bool has_logs, Duration wall_time);

  /// Whether a node that said this in its Hello may have given out that stamp since.
  [[nodiscard]] static bool may_have(const wire::Lineage& theirs, std::uint64_t stamp);
  /// Whether `later` remembers the start in which the same node said `earlier`.
  [[nodiscard]] static bool continues(const wire::Lineage& later, const wire::Lineage& earlier);
  /// Adds what `take_change` gave.
  static void apply(const wire::Lineage& change, wire::Lineage& saved);

  [[nodiscard]] const wire::Lineage& whole() const { return state_; }
  [[nodiscard]] bool has(std::uint64_t stamp) const;
  /// What peers may be told, or 0.
  [[nodiscard]] std::uint64_t durable_stamp() const { return durable_stamp_; }

  /// Call it once a replica is proven. Until then the disk has counted for nothing and its stamp
  /// stands still, so a better disk can yet take its place.
  void start_stamping() { is_stamping_ = true; }
  void on_stamp(NodeId peer, std::uint64_t stamp);
  /// Forgets the runs, which lack `lost_stamp`. No log may count as whole any more.
  void start_afresh(std::uint64_t lost_stamp, Duration wall_time);
  void tick();

  /// For the next batch: all of it, or what is new.
  [[nodiscard]] wire::Lineage take_change(bool is_whole);
  void on_synced() { durable_stamp_ = syncing_stamp_; }

 private:
  void begin_run(std::uint64_t after, Duration wall_time);

  wire::Lineage state_;
  /// The peers' stamps that are in no batch yet.
  boost::container::flat_map<NodeId, std::uint64_t> unsaved_;
  bool are_runs_saved_ = false;
  bool is_stamping_ = false;
  Ticks stamping_ticks_ = 0;
  std::uint64_t syncing_stamp_ = 0;
  std::uint64_t durable_stamp_ = 0;
};

}  // namespace perdure::store
