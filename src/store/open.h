#pragma once

#include <map>
#include <memory>

#include "io/disk.h"
#include "io/loop.h"
#include "io/network.h"
#include "store/identity.h"
#include "store/store.h"

namespace perdure::store {

struct Options {
  NodeId self;
  /// Where each node of the site listens, this one included.
  std::map<NodeId, io::Address> nodes;
  /// The size of a file of the write-ahead log.
  std::uint64_t log_file_bytes = 4 << 20;
  /// No log is written afresh in a batch that would then pass this. A frame holds under 2 GiB, and
  /// the rest is for new entries, which flow control bounds.
  std::uint64_t rewrite_bytes_max = 1 << 30;
  /// What is kept back for the log, on all but small disks.
  std::uint64_t reserve_bytes = 32 << 20;
  /// The scrub reads one such file this often: 1 GiB in 43 minutes.
  Duration log_scrub_every = 10s;
  /// The disk is known to have missed a start, so it is believed for no shard's only member, and
  /// otherwise counts as a hot copy does.
  bool is_old_copy = false;
  /// The disk was copied from a node that had not been stopped. Other nodes' may have been too, so
  /// its replicas help nobody's proof until they are proven themselves, or vouched for.
  bool is_hot_copy = false;
  /// Asked before a blank store takes a site's ID. Without it, the store takes the first offered.
  MayJoin may_join;
  /// Runs before anything that a sync made durable is acknowledged. It ends the process if the
  /// disk's files can no longer be found by a later start.
  std::function<void()> check_folder = {};
  /// Gets the number of the last batch of the log that was found. `open` fails with its error,
  /// before it writes anything.
  std::function<Result<>(std::uint64_t batch)> check_last_batch = {};
  /// Runs after each sync of the log, before anything in that batch is acknowledged.
  std::function<void(std::uint64_t batch)> note_last_batch = {};
  /// Without it, every blob is sent to this node whole.
  BuildBlob build_blob = {};
  /// Whether `open` may read on threads of its own while it decodes. A simulated disk allows none.
  bool reads_ahead = false;
  /// The name of this node's rack.
  std::string rack = {};
};

/// Reads the replicas on `disk`, which the store has to itself, and starts serving them on `port`.
/// It blocks while it reads. The arguments must outlive the store, and `owner` is first called
/// after this returns.
///
/// Shards are made through the service "store.admin/2" (admin.proto). A disk that holds another
/// node's replicas, or a newer format, is refused.
[[nodiscard]] Result<std::unique_ptr<Store>> open(io::Loop& loop, io::Network& network,
                                                  io::Port& port, io::Disk& disk, Options options,
                                                  Owner& owner);

/// Whether a store with this status has replicas, and each is proven or a tombstone.
[[nodiscard]] bool is_refilled(const std::vector<ShardStatus>& shards);

}  // namespace perdure::store
