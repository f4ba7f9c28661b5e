#include "health/ownerless.h"

#include <algorithm>

#include "remote/words.h"
#include "site/status/shard_health.h"
#include "store/log/config.h"

namespace perdure::health {

using remote::ProcessInfo;
using Remembered = remote::Reply::RememberedShard;

remote::Request ownerless_request(const std::vector<ShardId>& shards, const std::string& pattern) {
  remote::Request request;
  request.mutable_survey()->set_pattern(pattern);
  for (const ShardId shard : shards) request.mutable_survey()->add_unowned(shard.value());
  return request;
}

Ownerless find_ownerless(const std::vector<ShardId>& shards, const remote::NodeReplies& replies) {
  Ownerless found;
  const auto head = [](const Remembered& shard) {
    return std::pair(shard.head_ballot(), shard.head_index());
  };
  std::map<ShardId, const Remembered*> best;
  for (const auto& [node, reply] : replies) {
    if (!reply) continue;
    for (const Remembered& shard : reply->remembered()) {
      const Remembered*& known = best[ShardId{shard.shard()}];
      if (known == nullptr || head(shard) > head(*known)) known = &shard;
    }
  }
  for (const ShardId id : shards) {
    const Remembered* shard = best[id];
    if (shard == nullptr) {
      found.unknown.push_back(id);
      continue;
    }
    std::vector<NodeId> away;
    for (const std::uint64_t member : shard->members()) {
      const auto reply = replies.find(NodeId{member});
      if (reply == replies.end() || !reply->second) away.emplace_back(member);
    }
    std::ranges::sort(away);
    const std::size_t members = shard->members_size();
    remote::Stuck stuck;
    stuck.set_cause(remote::Stuck::quorum);
    if (shard->for_ns() > 0) stuck.set_for_ns(shard->for_ns());
    stuck.set_why(
        members - away.size() < store::quorum_of(members)
            ? fmt::format("shard {} has no quorum: it needs {} of its {} replicas, and there is no "
                          "answer from {}",
                          id.value(), store::quorum_of(members), members, site::list_nodes(away))
            : fmt::format("shard {} has no owner: {}{}", id.value(),
                          shard->trouble().empty() ? "a failover is under way" : shard->trouble(),
                          away.empty() ? "" : "; no answer from " + site::list_nodes(away)));
    for (const ProcessInfo& process : shard->processes()) {
      ProcessInfo& listed = found.processes.emplace_back(process);
      listed.set_node(remote::no_node);
      *listed.mutable_stuck() = stuck;
    }
  }
  return found;
}

}  // namespace perdure::health
