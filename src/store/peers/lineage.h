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
///
/// It also keeps two machines of one node from counting at once (models/replaced_machine.pml). A
/// boot has a *rank*, and a node records where it last believed each peer to be, and its rank. A
/// boot at another address needs a higher one, which it can only get by giving up its proofs.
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

  [[nodiscard]] std::uint64_t rank() const { return state_.rank(); }
  /// Only together with a new boot.
  void take_rank(std::uint64_t rank);
  /// For a boot of that peer which answers at the address with this hash.
  [[nodiscard]] std::uint64_t needed_rank(NodeId peer, std::uint64_t address) const;
  /// Whether such a boot may have a session. If the peer has moved or risen, that must be synced
  /// first, so ask again.
  [[nodiscard]] bool admit(NodeId peer, std::uint64_t address, std::uint64_t rank);
  /// Whether a peer waits for the next batch.
  [[nodiscard]] bool is_pressing() const { return moves_ > syncing_moves_; }

  /// For the next batch: all of it, or what is new.
  [[nodiscard]] wire::Lineage take_change(bool is_whole);
  void on_synced();

 private:
  struct Whereabouts {
    std::uint64_t address = 0;
    std::uint64_t rank = 0;
    /// `moves_` as of its last change.
    std::uint64_t move = 0;
  };

  void begin_run(std::uint64_t after, Duration wall_time);

  wire::Lineage state_;
  /// The peers' stamps that are in no batch yet.
  boost::container::flat_map<NodeId, std::uint64_t> unsaved_;
  boost::container::flat_map<NodeId, Whereabouts> whereabouts_;
  /// How many changes of those have been made, put in a batch, and synced.
  std::uint64_t moves_ = 0;
  std::uint64_t syncing_moves_ = 0;
  std::uint64_t durable_moves_ = 0;
  /// Otherwise the next batch has everything.
  bool are_runs_saved_ = false;
  bool is_stamping_ = false;
  Ticks stamping_ticks_ = 0;
  std::uint64_t syncing_stamp_ = 0;
  std::uint64_t durable_stamp_ = 0;
};

}  // namespace perdure::store
