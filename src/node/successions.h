#pragma once

#include <map>
#include <memory>

#include "node/shard.h"

namespace perdure::node {

/// The shards that this node rehearses, since their owners have gone quiet and it is next in line.
class Successions {
 public:
  Successions(process::Facilities& facilities, Admission& admission)
      : facilities_(facilities), admission_(admission) {}

  /// As in store::Owner.
  void expect(ShardId shard);
  void call_off(ShardId shard);
  /// For a shard that is now owned. Null unless it is being rehearsed.
  [[nodiscard]] std::unique_ptr<Shard> take(ShardId shard);

 private:
  struct Succession {
    /// Null while its log is being read.
    std::unique_ptr<Shard> shard;
    Hold deadline;
    Lifetime lifetime;
  };

  process::Facilities& facilities_;
  Admission& admission_;
  std::map<ShardId, Succession> successions_;
  Instant wary_until_ = Instant::min();
};

}  // namespace perdure::node
