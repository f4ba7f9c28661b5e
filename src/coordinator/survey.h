#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/node_admin.h"
#include "store/exclusions.h"

namespace perdure::coordinator {

/// What the nodes say of one shard.
struct ShardView {
  /// Of several that think so, the one with the highest ballot.
  std::optional<NodeId> owner;
  /// The owner's, or else the one that names the latest members. Blank if no node knows the shard.
  store::ShardStatus status;
  /// Tombstones and replicas of an earlier era are left out.
  std::map<NodeId, store::ShardStatus> replicas;
  /// The nodes that have one of an earlier era.
  std::vector<NodeId> given_up;
  /// By node, the version of the members that its tombstone names.
  std::map<NodeId, std::uint64_t> tombstones;
  /// It has had a ballot, so it may hold data.
  bool used = false;

  [[nodiscard]] const store::ShardConfig& config() const { return status.config(); }
  /// These three are by the owner's word.
  [[nodiscard]] bool is_ailing(NodeId node) const;
  [[nodiscard]] bool lacks_copies(NodeId node) const;
  [[nodiscard]] bool is_failing(NodeId node) const;
  /// The loss of one more node could stop it: a member is not sound, and no spares make up for two.
  /// A replica that `is_only_slow` counts though it lags.
  [[nodiscard]] bool is_one_loss_from_stopping(
      const std::function<bool(NodeId)>& is_only_slow) const;
  /// The former members and spares that showed no current tombstone. Each may have lost its disk,
  /// and would then help an old disk to revive the set that it was in.
  [[nodiscard]] std::vector<NodeId> lacking_tombstones() const;
};

/// One round of answers from the nodes, sorted by shard.
struct Survey {
  Survey(const NodeAdmin::Replies& replies, std::size_t shard_count);

  [[nodiscard]] bool can_write(NodeId node) const {
    return answered.contains(node) && !failing.contains(node);
  }

  [[nodiscard]] bool can_take_more(NodeId node) const {
    return can_write(node) && !full.contains(node);
  }

  /// Many nodes are resuming processes, or find their peers late.
  [[nodiscard]] bool is_in_upheaval() const {
    return unsettled > 1 && 4 * unsettled > answered.size();
  }

  /// Not so in a site on one host, unless site.toml gives them.
  [[nodiscard]] bool knows_sizes() const;

  [[nodiscard]] bool awaits_import() const { return volume_shards == 0; }
  [[nodiscard]] bool is_volume_shard(std::size_t number) const {
    return number + volume_shards >= shards.size();
  }
  [[nodiscard]] bool is_missing(NodeId node) const {
    return silent.contains(node) && !exclusions.retired.contains(node);
  }
  /// Among the shards' members. The import waits for it.
  [[nodiscard]] std::optional<NodeId> first_missing() const;

  /// Adds to `requests` what tells each node these exclusions, unless it knows.
  void announce_exclusions(const store::Exclusions& wanted, NodeAdmin::Requests& requests) const;
  /// Whether every node that answered goes by it, and most have it on their disks.
  [[nodiscard]] bool has_taken(const store::Exclusions& wanted) const;

  /// Adds to `requests` what makes the replicas that were given up hear of it. They may form a
  /// quorum that no member of the new era knows of.
  void announce_eras(const std::map<NodeId, io::Address>& addresses,
                     NodeAdmin::Requests& requests) const;

  /// Adds to `requests` the next step towards a sealed mark on every node. A site that has no
  /// ID gets `planned_id`.
  void announce_site(std::uint64_t planned_id, NodeAdmin::Requests& requests) const;

  /// The furthest mark of the site that most nodes belong to, and each node's that has one.
  store::SiteMark site;
  std::map<NodeId, store::SiteMark> marks;
  /// Those that hold another site's store. They count as silent.
  std::set<NodeId> strangers;
  std::vector<ShardView> shards;
  std::set<NodeId> answered;
  std::set<NodeId> silent;
  /// Nodes that run but were not heard, each with one that answered and is in touch with it.
  std::map<NodeId, NodeId> unreached;
  /// Those that answered, but cannot write to a disk that is not full.
  std::set<NodeId> failing;
  /// Those whose disk is full, and those where it is nearly so.
  std::set<NodeId> full;
  std::set<NodeId> low;
  std::map<NodeId, store::DiskStatus> disks;
  std::map<NodeId, store::Resources> sizes;
  std::map<NodeId, store::Delays> delays;
  /// By their own word or, if they are silent, by any other node's.
  std::set<NodeId> drained;
  /// Each node's that answered, and the latest of those.
  std::map<NodeId, store::Exclusions> exclusions_of;
  store::Exclusions exclusions;
  std::size_t saving_exclusions = 0;
  /// What the nodes say the count is. site.toml may have been edited since.
  std::size_t recorded_count;
  /// How many of `shards`, at the end, are volume shards. 0 in an earlier release's site until its
  /// import.
  std::size_t volume_shards = 0;
  /// Some process has yet to resume.
  bool recovering = false;
  /// How many nodes have such a process, or are troubled.
  std::size_t unsettled = 0;
  /// The nodes that are resuming processes, or starting several. That fills any machine's cores.
  std::set<NodeId> rushed;
};

}  // namespace perdure::coordinator
