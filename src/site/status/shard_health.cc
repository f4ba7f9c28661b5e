#include "site/status/shard_health.h"

#include <fmt/format.h>

#include <algorithm>

namespace perdure::site {
namespace {

using coordinator::Nodes;
using coordinator::ShardView;
using coordinator::Survey;

Nodes members_away(const ShardView& shard, const Survey& survey) {
  Nodes nodes = store::voters(shard.config());
  std::erase_if(nodes, [&](NodeId node) { return survey.answered.contains(node); });
  return nodes;
}

std::string outlook(const ShardView& shard, NodeId away, const Survey& survey, const Site& site) {
  if (survey.strangers.contains(away)) {
    return fmt::format(
        "node-{} holds another site's store; give it its own folder, or an empty one",
        away.value());
  }
  const coordinator::Terrain terrain = terrain_of(survey, site);
  const Nodes others = coordinator::without(coordinator::members_of(shard.config()), away);
  const auto runs = [&](NodeId node) { return survey.answered.contains(node); };
  if (std::ranges::any_of(terrain.candidates(others), runs)) {
    return fmt::format("node-{} is away, and after {} s its replicas are rebuilt elsewhere",
                       away.value(), site.patience.repair / 1s);
  }
  return fmt::format("node-{} is away, and its replicas wait for it: there is no spare {}",
                     away.value(), terrain.domain_name());
}

bool is_whole(const ShardView& shard, NodeId node) {
  return shard.replicas.contains(node) && shard.replicas.at(node).whole();
}

Nodes hot_copies_of(const ShardView& shard) {
  Nodes nodes;
  for (const auto& [node, status] : shard.replicas) {
    if (status.is_hot_copy()) nodes.push_back(node);
  }
  return nodes;
}

/// Empty if the originals, with any that are away, are enough to prove the hot copies.
std::string why_copies_wait(const ShardView& shard, const Survey& survey) {
  const auto cannot_prove = [&](const store::DecidingSet& set) {
    return set.has_quorum(
        [&](NodeId node) { return survey.answered.contains(node) && !is_whole(shard, node); });
  };
  const Nodes copies = hot_copies_of(shard);
  if (copies.empty() || std::ranges::none_of(store::deciding_sets(shard.config()), cannot_prove)) {
    return "";
  }
  return fmt::format(
      "the folders of {} were copied from nodes that had not been stopped, or that have run on "
      "since, or their logs of an early release end in doubt, so they may lack "
      "confirmed work. Put the originals back, use `perdure restore`, or see `perdure shard vouch`",
      list_nodes(copies));
}

std::string first_disk_trouble(const Survey& survey) {
  for (const ShardView& shard : survey.shards) {
    for (const auto& [node, status] : shard.replicas) {
      if (status.disk_fails()) return fmt::format("node-{} {}", node.value(), status.trouble());
    }
  }
  return "";
}

}  // namespace

std::string list_nodes(const std::vector<NodeId>& nodes) {
  std::string text;
  for (const NodeId node : nodes) {
    text += fmt::format("{}node-{}", text.empty() ? "" : ", ", node.value());
  }
  return text;
}

coordinator::Terrain terrain_of(const Survey& survey, const Site& site) {
  return {site.node_places(), survey.exclusions.retired};
}

std::string flaw_in_members(const ShardView& shard, const coordinator::Terrain& terrain) {
  const Nodes members = coordinator::members_of(shard.config());
  if (members.size() < terrain.members_possible()) {
    return fmt::format(
        "has {} of its {} members: adding one needs a coordinator, most of etcd, and a running "
        "node in another {}",
        members.size(), terrain.members_possible(), terrain.domain_name());
  }
  const auto is_crowded = [&](NodeId node) {
    return terrain.may_hold(node) && !terrain.fits(node, coordinator::without(members, node));
  };
  if (std::ranges::none_of(members, is_crowded)) return "";
  return fmt::format("has two members in one {}: moving one needs a coordinator and most of etcd",
                     terrain.domain_name());
}

std::string flaw_in_spares(const ShardView& shard, const coordinator::Terrain& terrain) {
  const auto& unready = shard.status.unready_spares();
  if (shard.status.needs_spares()) return "has its spares in use";
  if (!unready.empty()) {
    return "waits for its spares: " + list_nodes(Nodes(unready.begin(), unready.end()));
  }
  if (!terrain.has_racks_for_spares() || shard.config().spares_size() == store::spares_max) {
    return "";
  }
  return fmt::format(
      "has {} of its {} spares: adding one needs a coordinator, most of etcd, and a running node "
      "in another rack",
      shard.config().spares_size(), store::spares_max);
}

std::string flaw_in_copies(const ShardView& shard) {
  for (const std::uint64_t node : shard.status.lacking_copies()) {
    if (!store::is_voter(shard.config(), NodeId{node})) continue;
    return fmt::format("waits for node-{} to have a whole copy of each of its volumes", node);
  }
  return "";
}

Result<> check_nodes_are_listed(const Survey& survey, const Site& site) {
  for (const ShardView& shard : survey.shards) {
    for (const NodeId node : store::participants(shard.config())) {
      const bool is_listed = survey.answered.contains(node) || survey.silent.contains(node);
      if (is_listed || std::ranges::count(shard.status.ailing(), node.value()) > 0) continue;
      return fail(ESTALE,
                  "node-{} holds replicas, but is not in {}, which is out of date; copy the "
                  "site.toml of a coordinator's machine over it",
                  node.value(), site.file.string());
    }
  }
  return {};
}

bool lacks_quorum(const ShardView& shard) {
  return !shard.owner && std::ranges::all_of(shard.replicas, [](const auto& replica) {
    return replica.second.lacks_quorum();
  });
}

Nodes members_to_vouch_for(const ShardView& shard, const Survey& survey) {
  const Nodes copies = hot_copies_of(shard);
  const auto runs = [&](NodeId node) { return survey.answered.contains(node); };
  const auto has_data = [&](NodeId node) {
    return is_whole(shard, node) || std::ranges::count(copies, node) > 0;
  };
  const auto would_count = [&](NodeId node) {
    return store::is_voter(shard.config(), node) ? has_data(node) : runs(node);
  };
  const auto would_go_on = [&](const store::DecidingSet& set) {
    const bool would_refill =
        !copies.empty() && set.has_quorum(runs) && !set.has_quorum(std::not_fn(has_data));
    return would_refill || set.has_quorum(would_count);
  };
  if (!shard.status.has_config() || !lacks_quorum(shard) ||
      !std::ranges::all_of(store::deciding_sets(shard.config()), would_go_on)) {
    return {};
  }
  Nodes nodes = store::voters(shard.config());
  std::erase_if(nodes, [&](NodeId node) {
    return !is_whole(shard, node) || shard.replicas.at(node).proven();
  });
  nodes.insert(nodes.end(), copies.begin(), copies.end());
  return nodes;
}

std::string why_waiting(const ShardView& shard, const Survey& survey) {
  if (std::string why = why_copies_wait(shard, survey); !why.empty()) return why;
  std::string reason = "no running node holds it";
  for (const auto& [node, status] : shard.replicas) {
    const bool knows = !status.trouble().empty();
    reason = fmt::format("node-{}: {}", node.value(), knows ? status.trouble() : "electing");
    if (knows && status.lacks_quorum() == lacks_quorum(shard)) break;
  }
  const Nodes away = members_away(shard, survey);
  if (away.empty()) return reason;
  return fmt::format("{}; no answer from {}{}", reason, list_nodes(away),
                     members_to_vouch_for(shard, survey).empty()
                         ? ""
                         : "; start a missing node, or see `perdure shard vouch`");
}

std::string why_import_waits(const Survey& survey) {
  const std::optional<NodeId> missing = survey.first_missing();
  return fmt::format(
      "the first start after the upgrade adds volume shards, which needs {}",
      missing ? fmt::format("node-{}: start it, or retire it if it is gone", missing->value())
              : "a coordinator, most of etcd, and an owner for every shard");
}

ShardHealth judge_shards(const Survey& survey, const Site& site) {
  ShardHealth health{.count = site.shard_count,
                     .recorded_count = survey.recorded_count,
                     .volumes = {.count = store::volume_shard_count(site.shard_count)},
                     .drained = survey.drained,
                     .retired = survey.exclusions.retired,
                     .quarantined = survey.exclusions.quarantined};
  if (survey.recorded_count != site.shard_count) {
    health.trouble =
        coordinator::wrong_shard_count(survey.recorded_count, site.shard_count).message;
  }
  const coordinator::Terrain terrain = terrain_of(survey, site);
  for (std::size_t number = 0; number < survey.shards.size(); ++number) {
    const ShardView& shard = survey.shards[number];
    const bool of_volumes = survey.is_volume_shard(number);
    if (shard.used && lacks_quorum(shard)) {
      ++(of_volumes ? health.volumes.without_quorum : health.without_quorum);
    }
    if (!shard.owner && health.hot_copies.empty()) {
      health.hot_copies = why_copies_wait(shard, survey);
    }
    if (shard.owner) {
      ++(of_volumes ? health.volumes.owned : health.owned);
      for (const std::uint64_t node : shard.status.ailing()) {
        if (survey.answered.contains(NodeId{node})) ++health.behind[NodeId{node}];
      }
      const Nodes away = members_away(shard, survey);
      std::string flaw = flaw_in_members(shard, terrain);
      if (flaw.empty()) flaw = flaw_in_copies(shard);
      if (away.empty() && flaw.empty()) continue;
      ++(of_volumes ? health.volumes.degraded : health.degraded);
      if (health.repair.empty()) {
        health.repair = away.empty() ? fmt::format("shard-{} {}", number, flaw)
                                     : outlook(shard, away.front(), survey, site);
      }
    } else if (health.trouble.empty()) {
      health.trouble =
          fmt::format("shard {} has no owner ({})", number, why_waiting(shard, survey));
    }
  }
  if (health.trouble.empty() && survey.awaits_import()) health.trouble = why_import_waits(survey);
  if (health.trouble.empty()) health.trouble = first_disk_trouble(survey);
  return health;
}

}  // namespace perdure::site
