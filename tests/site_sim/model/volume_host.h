#pragma once

#include <map>

#include "store/followed_shard.h"
#include "volumes/replicated/host.h"

namespace perdure::site_sim {

/// What src/hosting does for volumes that are all pinned.
class VolumeHost final : public volumes::Host, public store::Follower {
 public:
  void on_news(store::FollowedShard shard) override { shards_.try_emplace(shard.id(), shard); }
  [[nodiscard]] bool is_complete(ShardId, NodeId) const override { return true; }
  [[nodiscard]] bool may_inherit(ShardId, NodeId) const override { return true; }

  [[nodiscard]] Instant unopposed_since(ShardId shard) const override {
    return shards_.at(shard).unopposed_since();
  }
  void on_owned(ShardId shard, Ballot, volumes::VolumeLog& log) override { logs_[shard] = &log; }
  void on_committed(ShardId) override {}
  void on_lost(ShardId shard) override { logs_.erase(shard); }
  void serve(ShardId shard, const volumes::Request& request,
             volumes::VolumeLog::Respond respond) override {
    logs_.at(shard)->serve(request, std::move(respond));
  }
  [[nodiscard]] volumes::Listing list() const override { return {}; }

 private:
  std::map<ShardId, store::FollowedShard> shards_;
  std::map<ShardId, volumes::VolumeLog*> logs_;
};

}  // namespace perdure::site_sim
