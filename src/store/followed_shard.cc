#include "store/followed_shard.h"

#include "base/invariant.h"
#include "store/log/replica.h"

namespace perdure::store {

ShardId FollowedShard::id() const { return replica_->log().shard(); }
const ShardConfig& FollowedShard::config() const { return replica_->log().config(); }
std::uint64_t FollowedShard::era() const { return replica_->log().era(); }

bool FollowedShard::is_removed() const {
  const Log& log = replica_->log();
  return log.removed() || (log.floor().index > 0 && log.head().index == 0);
}

std::optional<NodeId> FollowedShard::owner() const {
  const Report* leader = replica_->roster().leader(replica_->log().promise());
  return leader == nullptr ? std::nullopt : std::optional(leader->node);
}

bool FollowedShard::hears_quorum() const {
  return std::ranges::all_of(deciding_sets(config()), [&](const DecidingSet& set) {
    return set.has_quorum([&](NodeId node) { return replica_->roster().find(node) != nullptr; });
  });
}

LogIndex FollowedShard::base() const { return LogIndex{replica_->log().base().index}; }
LogIndex FollowedShard::settled() const { return LogIndex{replica_->settled()}; }

const Entry& FollowedShard::at(LogIndex index) const {
  INVARIANT(index <= settled());
  return replica_->log().at(index.value());
}

void FollowedShard::publish(std::string note, bool stands_last, bool is_failing) {
  replica_->publish(std::move(note), stands_last, is_failing);
}

bool FollowedShard::is_failing(NodeId node) const {
  const Report* report = replica_->roster().find(node);
  return report != nullptr && report->is_failing;
}

std::map<NodeId, Bytes> FollowedShard::notes() const {
  std::map<NodeId, Bytes> notes;
  for (const Report& report : replica_->roster().reports()) {
    if (report.note && has_role(config(), report.node)) notes.emplace(report.node, report.note);
  }
  return notes;
}

std::uint64_t FollowedShard::room_bytes_to_come() const {
  const auto room_of = [&](NodeId node) {
    const Report* report = replica_->roster().find(node);
    const bool counts = report != nullptr ? report->fit : replica_->room().may_return(node);
    return counts ? replica_->room().room_of(node) : 0;
  };
  const std::vector<DecidingSet> sets = deciding_sets(config());
  std::uint64_t most = 0;
  for (const NodeId one : replica_->roster().voters()) {
    const auto most_have_as_much = [&](const DecidingSet& set) {
      return set.has_majority([&](NodeId other) { return room_of(other) >= room_of(one); });
    };
    if (std::ranges::all_of(sets, most_have_as_much)) most = std::max(most, room_of(one));
  }
  return most;
}

std::optional<NodeId> FollowedShard::heir() const { return replica_->heir(); }
bool FollowedShard::needs_spares() const { return replica_->spare_watch().needs_spares(); }
Instant FollowedShard::unopposed_since() const { return replica_->election().unopposed_since(); }
Ballot FollowedShard::former_ballot() const { return replica_->election().former(); }
Result<> FollowedShard::hand_over(NodeId heir) { return replica_->hand_over(heir); }
Hold FollowedShard::keep(BlobId id) const { return replica_->blob_store().keep(id); }

}  // namespace perdure::store
