#include "coordinator/relief.h"

#include <algorithm>
#include <functional>

#include "coordinator/rehoming.h"

namespace perdure::coordinator {
namespace {

/// A shard that uses less is not worth a pause.
constexpr double shed_cores_min = 0.005;
constexpr int dire_sheds_per_round = 3;
/// What a shard costs a follower, over what it costs its owner.
constexpr double replica_share = 0.25;
/// The fullest node sets the time that a restart takes. So in choosing a taker, a tenth more
/// pressure counts as much as this many tenths more load.
constexpr double pressure_weight = 0.6;
/// A member that would pass this takes a shard only if no other node can copy it now.
constexpr double taker_pressure_max = 1.3;

}  // namespace

std::vector<std::string> Relief::relieve(Shards& sound) && {
  const auto is_short = std::bind_front(&Headroom::is_short, &headroom_);
  Shards strained = sound;
  std::erase_if(strained, [&](const ShardView* shard) {
    return std::ranges::none_of(members_of(shard->config()), is_short);
  });
  // A slow server holds up the whole site, and so does the pause of one that is not slow.
  std::ranges::stable_sort(strained, std::greater{}, [&](const ShardView* shard) {
    const bool has_servers = survey_.is_volume_shard(shard->config().shard());
    return std::tuple(is_short(*shard->owner) ? headroom_.load(*shard->owner) : 0,
                      is_held_up(*shard), has_servers == headroom_.is_slow(*shard->owner),
                      census_.peak_use_of(*shard).cores);
  });
  for (const ShardView* shard : strained) {
    const NodeId owner = *shard->owner;
    const NodeId home = home_of(*shard);
    const Nodes members = members_of(shard->config());
    if (is_short(home) && !is_short(owner)) {
      // So that it stays where it has gone, through a restart too.
      means_.propose(*shard, led_by(members, owner));
    } else if (std::ranges::none_of(members, [&](NodeId node) { return give(*shard, node); })) {
      continue;
    }
    std::erase(sound, shard);
  }
  return std::move(lines_);
}

/// One slow member is left behind, but a quorum needs one of any two.
bool Relief::is_held_up(const ShardView& shard) const {
  return std::ranges::count_if(members_of(shard.config()),
                               [&](NodeId node) { return headroom_.is_slow(node); }) >= 2;
}

/// A server that falls behind holds up the whole site, and its node's checkpoints do not show it.
bool Relief::must_leave(const ShardView& shard) const {
  const NodeId owner = *shard.owner;
  const bool has_servers = survey_.is_volume_shard(shard.config().shard());
  const bool holds_up_callers =
      has_servers && headroom_.is_slow(owner) && (headroom_.is_dire(owner) || busy_.is_warm(shard));
  return headroom_.must_shed(owner) && (holds_up_callers || !headroom_.can_ride_out(owner));
}

bool Relief::give(const ShardView& shard, NodeId member) {
  const bool has_turn = (member == shard.owner && headroom_.is_drowning(member)) ||
                        given_[member] < (headroom_.is_dire(member) ? dire_sheds_per_round : 1);
  if (!headroom_.may_shed_more() || !has_turn ||
      census_.peak_use_of(shard).cores < shed_cores_min) {
    return false;
  }
  return member == shard.owner
             ? must_leave(shard) && shed(shard)
             : headroom_.must_shed_replicas(member) && shed_replica(shard, member);
}

/// To a member, or else to a node that must first copy it.
bool Relief::shed(const ShardView& shard) {
  const NodeId giver = *shard.owner;
  const Amount use = census_.peak_use_of(shard);
  const Nodes members = members_of(shard.config());
  Nodes takers = without(members, giver);
  std::erase_if(takers, [&](NodeId node) { return !means_.can_take(node, shard); });
  takers = takers_among(std::move(takers), giver, use);
  std::ranges::stable_partition(takers, [&](NodeId node) { return node == home_of(shard); });
  const auto is_crowded = [&](NodeId node) {
    return means_.homes().pressure_with(node, shard.config().shard()) > taker_pressure_max;
  };
  const bool can_wait = takers.empty() || !headroom_.is_drowning(giver);
  if (can_wait && std::ranges::all_of(takers, is_crowded) && shard.status.ailing().empty()) {
    std::ranges::copy(outside_takers(shard, giver, use), std::back_inserter(takers));
  }
  std::ranges::stable_partition(takers, std::not_fn(is_crowded));
  if (takers.empty()) return false;
  const NodeId taker = takers.front();
  note("shard", shard, giver, taker, use);
  means_.homes().move(shard.config().shard(), giver, taker);
  if (std::ranges::count(members, taker) > 0) {
    means_.hand_over(shard, taker);
  } else {
    means_.propose(shard, led_by(replacing(members, giver, taker), taker));
  }
  return true;
}

bool Relief::shed_replica(const ShardView& shard, NodeId giver) {
  const Nodes others = without(members_of(shard.config()), giver);
  if (std::ranges::any_of(others, std::bind_front(&ShardView::is_ailing, &shard))) return false;
  const Amount use{.cores = replica_share * census_.peak_use_of(shard).cores};
  const Nodes takers = outside_takers(shard, giver, use);
  if (takers.empty()) return false;
  note("its replica of shard", shard, giver, takers.front(), use);
  means_.propose(shard, replacing_member(shard, giver, takers.front()));
  return true;
}

Nodes Relief::takers_among(Nodes nodes, NodeId giver, Amount use) {
  std::erase_if(nodes, [&](NodeId node) { return !headroom_.may_relieve(node, giver, use); });
  std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
    return headroom_.load(node) + pressure_weight * means_.homes().pressure(node);
  });
  return nodes;
}

Nodes Relief::outside_takers(const ShardView& shard, NodeId giver, Amount use) {
  const Nodes others = without(members_of(shard.config()), giver);
  return takers_among(means_.builders_of(shard, others), giver, use);
}

void Relief::note(std::string_view what, const ShardView& shard, NodeId giver, NodeId taker,
                  Amount use) {
  lines_.push_back(fmt::format("node-{} ({}) sheds {} {} to node-{} ({})", giver.value(),
                               headroom_.describe(giver), what, shard.config().shard(),
                               taker.value(), headroom_.describe(taker)));
  headroom_.note_shed(shard, giver, taker, use);
  ++given_[giver];
}

}  // namespace perdure::coordinator
