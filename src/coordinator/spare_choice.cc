#include "coordinator/spare_choice.h"

#include <algorithm>

namespace perdure::coordinator {

SpareChoice::SpareChoice(const Survey& survey, const Terrain& terrain,
                         std::function<bool(NodeId)> is_unfit)
    : survey_(survey), terrain_(terrain), is_unfit_(std::move(is_unfit)) {
  for (const ShardView& shard : survey.shards) {
    for (const NodeId node : store::spares(shard.config())) ++roles_[node];
  }
}

Nodes SpareChoice::choose(const ShardView& shard, const Nodes& members) {
  const store::ShardConfig& config = shard.config();
  if (members.size() != store::members_max || !terrain_.has_racks_for_spares()) return {};
  Nodes all = members;
  const auto has_place = [&] { return all.size() < store::members_max + store::spares_max; };
  const auto keep = [&](bool even_if_unfit) {
    for (const NodeId node : store::spares(config)) {
      if (has_place() && terrain_.fits(node, all) && (even_if_unfit || !is_unfit_(node))) {
        all.push_back(node);
      }
    }
  };
  const auto is_ready = [&](NodeId node) {
    if (store::is_voter(config, node)) return !shard.is_ailing(node);
    return store::is_spare(config, node) &&
           std::ranges::count(shard.status.unready_spares(), node.value()) == 0;
  };
  const auto add = [&](bool even_if_unfit) {
    while (has_place() && std::all_of(all.begin() + store::members_max, all.end(), is_ready)) {
      Nodes candidates = terrain_.candidates(all);
      std::erase_if(candidates, [&](NodeId node) {
        return !survey_.can_take_more(node) || (!even_if_unfit && is_unfit_(node)) ||
               (store::takes_part(config, node) && !is_ready(node));
      });
      if (candidates.empty()) break;
      all.push_back(std::ranges::min(candidates, {}, [&](NodeId node) {
        return std::tuple(survey_.low.contains(node), survey_.drained.contains(node),
                          !is_ready(node), roles_[node]);
      }));
      ++roles_[all.back()];
    }
  };

  for (const bool even_if_unfit : {false, true}) {
    keep(even_if_unfit);
    add(even_if_unfit);
  }
  return {all.begin() + store::members_max, all.end()};
}

}  // namespace perdure::coordinator
