#pragma once

#include <map>
#include <optional>
#include <unordered_set>

#include "store/log/log.h"
#include "store/wire.pb.h"

namespace perdure::store {

/// What a replica tells `asker`, whose log was damaged.
[[nodiscard]] wire::Holding describe_holding(const Log& log, const BlobStore& blob_store,
                                             NodeId asker);

/// What the site's replicas have told a node whose log was damaged.
///
/// That node cannot tell which shards it had, or whose its blobs are. So it may drop nothing until
/// every shard of the site is *covered*: as for a Proof, each of its quorums has a whole replica
/// that has answered. Every confirmed entry is then in the log of one of those.
class Inventory {
 public:
  void add(NodeId node, wire::Holding holding);

  [[nodiscard]] std::optional<ShardId> first_uncovered() const;
  /// Whether some replica has said that this node should keep it.
  [[nodiscard]] bool needs(BlobId id) const { return needed_.contains(id); }

 private:
  [[nodiscard]] bool covers(ShardId shard) const;

  std::uint64_t shard_count_ = 1;
  std::map<ShardId, std::map<NodeId, wire::Holding>> holdings_;
  std::unordered_set<BlobId> needed_;
};

}  // namespace perdure::store
