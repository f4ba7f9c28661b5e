#include "store/log/inventory.h"

namespace perdure::store {

wire::Holding describe_holding(const Log& log, const BlobStore& blob_store, NodeId asker) {
  wire::Holding holding;
  *holding.mutable_config() = log.config();
  holding.set_era(log.era());
  holding.set_whole(log.whole());
  const bool is_shared = takes_part(log.config(), asker);
  std::unordered_set<BlobId> listed;
  for (std::uint64_t index = log.base().index + 1; index <= log.head().index; ++index) {
    for (const BlobId id : log.at(index).blobs()) {
      if ((is_shared || !blob_store.has(id)) && listed.insert(id).second) {
        holding.add_needed_blobs(id.bytes());
      }
    }
  }
  return holding;
}

void Inventory::add(NodeId node, wire::Holding holding) {
  const ShardConfig& config = holding.config();
  if (!check_shape(config)) return;
  shard_count_ = std::max(shard_count_, config.shard_count() + config.volume_shards());
  for (const std::string& bytes : holding.needed_blobs()) {
    if (const auto id = BlobId::parse(bytes)) needed_.insert(*id);
  }
  holding.clear_needed_blobs();
  const ShardId shard{config.shard()};
  holdings_[shard][node] = std::move(holding);
}

std::optional<ShardId> Inventory::first_uncovered() const {
  for (std::uint64_t shard = 0; shard < shard_count_; ++shard) {
    if (!covers(ShardId{shard})) return ShardId{shard};
  }
  return std::nullopt;
}

bool Inventory::covers(ShardId shard) const {
  const auto found = holdings_.find(shard);
  if (found == holdings_.end()) return false;
  const auto& by_node = found->second;
  // If these members are out of date, one of the answers that cover them has later ones.
  const wire::Holding& latest = std::ranges::max_element(by_node, {}, [](const auto& entry) {
                                  const wire::Holding& holding = entry.second;
                                  return std::pair(holding.era(), holding.config().version());
                                })->second;
  const auto may_know_more = [&](NodeId node) {
    const auto answer = by_node.find(node);
    return answer == by_node.end() || !answer->second.whole() ||
           answer->second.era() != latest.era();
  };
  return std::ranges::none_of(deciding_sets(latest.config()), [&](const DecidingSet& set) {
    return set.has_quorum(may_know_more);
  });
}

}  // namespace perdure::store
