#include "coordinator/survey.h"

#include <tuple>

#include "store/identity.h"
#include "store/log/config.h"

namespace perdure::coordinator {
namespace {

auto authority_of(const store::ShardStatus& status) {
  return std::tuple(status.era(), status.owned() ? status.ballot() : 0, status.config().version());
}

void add_replica(ShardView& view, NodeId node, const store::ShardStatus& status) {
  view.used = view.used || status.ballot() > 0;
  if (status.removed()) {
    view.tombstones[node] = status.config().version();
  } else {
    view.replicas[node] = status;
  }
  if (view.status.has_config() && authority_of(status) <= authority_of(view.status)) return;
  view.status = status;
  view.owner = status.owned() ? std::optional(node) : std::nullopt;
}

store::SiteMark commonest_site(const NodeAdmin::Replies& replies) {
  using Kind = std::tuple<bool, std::uint64_t, std::optional<std::uint64_t>>;
  std::map<Kind, std::pair<store::SiteMark, std::size_t>> kinds;
  for (const auto& [node, reply] : replies) {
    if (!reply || !reply->has_site()) continue;
    const store::SiteMark& site = reply->site();
    auto& [mark, count] =
        kinds[{site.is_sealed(), site.id(),
               site.has_born_as() ? std::optional(site.born_as()) : std::nullopt}];
    mark = site;
    ++count;
  }
  store::SiteMark best;
  std::size_t best_support = 0;
  for (const auto& [kind, candidate] : kinds) {
    std::size_t support = 0;
    for (const auto& [other_kind, other] : kinds) {
      if (store::are_of_one_site(candidate.first, other.first)) support += other.second;
    }
    if (support >= best_support) std::tie(best, best_support) = std::pair(candidate.first, support);
  }
  return best;
}

}  // namespace

bool ShardView::is_ailing(NodeId node) const {
  return std::ranges::count(status.ailing(), node.value()) > 0;
}

bool ShardView::lacks_copies(NodeId node) const {
  return std::ranges::count(status.lacking_copies(), node.value()) > 0;
}

bool ShardView::is_failing(NodeId node) const {
  return std::ranges::count(status.failing(), node.value()) > 0;
}

bool ShardView::is_one_loss_from_stopping(const std::function<bool(NodeId)>& is_only_slow) const {
  const auto unsound = std::ranges::count_if(config().members(), [&](std::uint64_t number) {
    const NodeId node{number};
    return (is_ailing(node) || lacks_copies(node)) && (is_failing(node) || !is_only_slow(node));
  });
  const bool has_spares = config().spares_size() == store::spares_max &&
                          std::ranges::all_of(status.unready_spares(), [&](std::uint64_t node) {
                            return is_only_slow(NodeId{node});
                          });
  const auto size = static_cast<std::size_t>(config().members_size());
  return size - unsound + (has_spares ? 1 : 0) <= store::quorum_of(size);
}

std::vector<NodeId> ShardView::lacking_tombstones() const {
  std::vector<NodeId> nodes(config().former().begin(), config().former().end());
  std::erase_if(nodes, [&](NodeId node) {
    return !store::has_left(config(), node) ||
           (tombstones.contains(node) && tombstones.at(node) >= config().version());
  });
  return nodes;
}

Survey::Survey(const NodeAdmin::Replies& replies, std::size_t shard_count)
    : site(commonest_site(replies)), shards(shard_count), recorded_count(shard_count) {
  bool has_replicas = false;
  for (const auto& [node, reply] : replies) {
    const bool has_mark = reply && reply->has_site();
    if (has_mark && !store::are_of_one_site(site, reply->site())) strangers.insert(node);
    (reply && !strangers.contains(node) ? answered : silent).insert(node);
    if (silent.contains(node)) continue;
    if (has_mark) marks[node] = reply->site();
    exclusions_of[node] = {reply->exclusions_version(),
                           std::set<NodeId>(reply->drained().begin(), reply->drained().end()),
                           std::set<NodeId>(reply->retired().begin(), reply->retired().end()),
                           store::quarantine_in(reply->quarantined())};
    if (exclusions_of[node].version > exclusions.version) exclusions = exclusions_of[node];
    if (reply->is_saving_exclusions()) ++saving_exclusions;
    recovering = recovering || reply->recovering();
    for (const std::uint64_t peer : reply->peers()) unreached.try_emplace(NodeId{peer}, node);
    if (reply->disk().state() == store::DiskStatus::FULL) full.insert(node);
    if (reply->disk().state() == store::DiskStatus::LOW) low.insert(node);
    if (reply->recovering() || reply->is_troubled()) ++unsettled;
    if (reply->recovering() || reply->is_starting()) rushed.insert(node);
    disks[node] = reply->disk();
    sizes[node] = reply->size();
    delays[node] = reply->delays();
    for (const store::ShardStatus& status : reply->shards()) {
      if (status.disk_fails() && reply->disk().state() != store::DiskStatus::FULL) {
        failing.insert(node);
      }
      const store::ShardConfig& config = status.config();
      has_replicas = true;
      if (config.shard_count() != shard_count) recorded_count = config.shard_count();
      if (config.volume_shards() > 0 || config.shard() >= config.shard_count()) {
        volume_shards = store::volume_shard_count(config.shard_count());
      }
      shards.resize(shard_count + volume_shards);
      if (config.shard() < shards.size()) add_replica(shards[config.shard()], node, status);
    }
  }
  if (!has_replicas) {
    volume_shards = store::volume_shard_count(shard_count);
    shards.resize(shard_count + volume_shards);
  }
  for (const auto& [witness, known] : exclusions_of) {
    for (const NodeId node : known.drained) {
      if (node == witness || !answered.contains(node)) drained.insert(node);
    }
  }
  for (const NodeId node : answered) unreached.erase(node);
  for (ShardView& view : shards) {
    for (const auto& [node, status] : view.replicas) {
      if (status.era() < view.status.era()) view.given_up.push_back(node);
    }
    for (const NodeId node : view.given_up) view.replicas.erase(node);
  }
}

void Survey::announce_eras(const std::map<NodeId, io::Address>& addresses,
                           NodeAdmin::Requests& requests) const {
  for (const ShardView& shard : shards) {
    for (const NodeId node : shard.given_up) {
      for (const auto& [teller, status] : shard.replicas) {
        store::AdminRequest& request = requests[teller];
        (*request.mutable_addresses())[node.value()] = addresses.at(node).text();
        store::VoidReplica& old = *request.add_tell_of_era();
        old.set_shard(shard.config().shard());
        old.set_node(node.value());
      }
    }
  }
}

bool Survey::knows_sizes() const {
  return std::ranges::all_of(sizes, [](const auto& one) { return one.second.millicores() > 0; });
}

std::optional<NodeId> Survey::first_missing() const {
  for (const ShardView& shard : shards) {
    for (const NodeId node : store::participants(shard.config())) {
      if (is_missing(node)) return node;
    }
  }
  return std::nullopt;
}

void Survey::announce_site(std::uint64_t planned_id, NodeAdmin::Requests& requests) const {
  // A node that is away may have an ID, or lack it.
  if (site.id() == 0 && !silent.empty()) return;
  // The few that have answered may be another site's, which an empty node would join.
  if (site.id() != 0 && site.id() != planned_id && marks.size() <= silent.size()) return;
  store::SiteMark wanted = site;
  if (site.id() == 0) wanted.set_id(planned_id);
  const auto has_id = [&](NodeId node) { return marks.contains(node) && marks.at(node).id() != 0; };
  if (silent.empty() && std::ranges::all_of(answered, has_id)) wanted.set_is_sealed(true);
  for (const NodeId node : answered) {
    if (has_id(node) && marks.at(node).is_sealed() == wanted.is_sealed()) continue;
    *requests[node].mutable_site() = wanted;
  }
}

void Survey::announce_exclusions(const store::Exclusions& wanted,
                                 NodeAdmin::Requests& requests) const {
  for (const auto& [witness, known] : exclusions_of) {
    if (known == wanted) continue;
    store::AdminRequest& request = requests[witness];
    store::NodeList& list = *request.mutable_drained();
    for (const NodeId node : wanted.drained) list.add_nodes(node.value());
    for (const NodeId node : wanted.retired) request.add_retired(node.value());
    *request.mutable_quarantined() = store::field_of(wanted.quarantined);
    request.set_exclusions_version(wanted.version);
  }
}

bool Survey::has_taken(const store::Exclusions& wanted) const {
  NodeAdmin::Requests lacking;
  announce_exclusions(wanted, lacking);
  return lacking.empty() && saving_exclusions * 2 <= exclusions_of.size();
}

}  // namespace perdure::coordinator
