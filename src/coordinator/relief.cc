#include "coordinator/relief.h"

#include <algorithm>
#include <functional>

#include "coordinator/rehoming.h"

namespace perdure::coordinator {
namespace {

/// A shard that uses less is not worth a move.
constexpr double shed_cores_min = 0.005;
/// A new replica takes seconds to copy, and most slow spells are short. So none is begun until a
/// node has been short for this long.
constexpr Duration copying_after = 10s;

}  // namespace

std::vector<std::string> Relief::relieve(Shards& sound, bool is_settling) && {
  Shards strained = sound;
  std::erase_if(strained,
                [&](const ShardView* shard) { return !headroom_.must_shed(*shard->owner); });
  // A drowning server holds up callers everywhere, and so does the pause of one that is not. A busy
  // one is also hard to place, and may itself be why its node is slow.
  std::ranges::stable_sort(strained, std::greater{}, [&](const ShardView* shard) {
    return std::tuple(
        headroom_.load(*shard->owner), !busy_.is_very_busy(*shard),
        survey_.is_volume_shard(shard->config().shard()) == headroom_.is_drowning(*shard->owner),
        census_.peak_use_of(*shard).cores);
  });
  for (const ShardView* shard : strained) {
    if (shed(*shard)) std::erase(sound, shard);
  }
  std::erase_if(sound, [&](const ShardView* shard) {
    return replace_slow_member(*shard) ||
           (!is_settling && (leave_to_server(*shard) || refill(*shard)));
  });
  return std::move(lines_);
}

bool Relief::shed(const ShardView& shard) {
  const NodeId giver = *shard.owner;
  const Amount use = census_.peak_use_of(shard);
  if (!headroom_.must_shed(giver) || use.cores < shed_cores_min || headroom_.is_restless(shard) ||
      (busy_.is_very_busy(shard) && !headroom_.is_dire(giver))) {
    return false;
  }
  const auto may_take = [&](NodeId node) { return headroom_.may_relieve(node, giver, use); };
  const Nodes members = able_members(shard);
  const bool may_go_home =
      std::ranges::count(members, home_of(shard)) > 0 && !shard.lacks_copies(home_of(shard));
  std::optional<NodeId> taker;
  if (may_go_home) taker = best_of({home_of(shard)}, shard, may_take);
  if (!taker) taker = best_of(members, shard, may_take);
  if (!taker) return bring_in_taker(shard, use);
  note(giver, "sheds", shard, *taker);
  headroom_.note_shed(shard, *taker, use);
  means_.hand_over(shard, *taker);
  return true;
}

bool Relief::bring_in_taker(const ShardView& shard, Amount use) {
  const NodeId giver = *shard.owner;
  const std::optional<NodeId> leaver = worst_follower(shard);
  if (!leaver || !headroom_.has_been_short_for(giver, copying_after)) return false;
  const Nodes members = members_of(shard.config());
  const Nodes others = without(members, *leaver);
  if (std::ranges::any_of(others, std::bind_front(&ShardView::is_ailing, &shard))) return false;
  const auto may_take = [&](NodeId node) { return headroom_.may_relieve(node, giver, use); };
  const auto taker = best_of(means_.builders_of(shard, others), shard, may_take);
  if (!taker) return false;
  note(giver, "has no member that could take it, and copies", shard, *taker);
  headroom_.note_move(shard, *taker, use);
  means_.propose(shard, replacing(members, *leaver, *taker));
  return true;
}

/// One slow member is left behind, but a quorum needs one of any two.
bool Relief::replace_slow_member(const ShardView& shard) {
  const Nodes members = members_of(shard.config());
  const auto is_slow = [&](NodeId node) {
    return headroom_.has_been_short_for(node, copying_after) && headroom_.is_dire(node);
  };
  if (std::ranges::count_if(members, is_slow) < 2 || is_slow(*shard.owner) ||
      census_.peak_use_of(shard).cores < shed_cores_min) {
    return false;
  }
  const std::optional<NodeId> leaver = worst_follower(shard);
  if (!leaver) return false;
  const Nodes others = without(members, *leaver);
  if (std::ranges::any_of(others, std::bind_front(&ShardView::is_ailing, &shard))) return false;
  const auto may_take = [&](NodeId node) { return headroom_.may_relieve(node, *leaver, {}); };
  const auto taker = best_of(means_.builders_of(shard, others), shard, may_take);
  if (!taker) return false;
  note(*leaver, "is one of two slow members, and gives its replica of", shard, *taker);
  means_.propose(shard, replacing(members, *leaver, *taker));
  return true;
}

bool Relief::leave_to_server(const ShardView& shard) {
  const NodeId home = home_of(shard);
  const Amount use = census_.use_of(shard);
  const double left = headroom_.cores_used(home) - (shard.owner == home ? use.cores : 0);
  if (!busy_.runs_a_very_busy_one(home) || !busy_.is_in_the_way(shard, home) ||
      left <= headroom_.median_cores_used() || headroom_.has_spare(home) ||
      use.cores < shed_cores_min || cleared_.contains(home) || !shard.status.ailing().empty()) {
    return false;
  }
  const Nodes members = members_of(shard.config());
  if (shard.owner != home) {
    if (headroom_.is_short(*shard.owner)) return false;
    means_.propose(shard, led_by(members, *shard.owner));
    return true;
  }
  const auto may_take = [&](NodeId node) {
    return headroom_.may_settle(node, home, use) && !busy_.is_in_the_way(shard, node);
  };
  const std::optional<NodeId> taker = best_of(able_members(shard), shard, may_take);
  if (!taker) return false;
  note(home, "runs a very busy server, and gives", shard, *taker);
  cleared_.insert(home);
  headroom_.note_move(shard, *taker, use);
  means_.hand_over(shard, *taker);
  return true;
}

bool Relief::refill(const ShardView& shard) {
  const NodeId home = home_of(shard);
  const NodeId giver = *shard.owner;
  const Amount use = census_.peak_use_of(shard);
  if (home == giver || use.cores < shed_cores_min || !headroom_.gains(home, giver) ||
      !headroom_.may_settle(home, giver, use) || !means_.can_take(home, shard) ||
      shard.lacks_copies(home) || headroom_.has_tried(shard, home)) {
    return false;
  }
  note(giver, "gives back", shard, home);
  headroom_.note_move(shard, home, use);
  means_.hand_over(shard, home);
  return true;
}

std::optional<NodeId> Relief::best_of(Nodes nodes, const ShardView& shard,
                                      const std::function<bool(NodeId)>& may_take) const {
  std::erase_if(nodes, [&](NodeId node) { return !may_take(node); });
  if (nodes.empty()) return std::nullopt;
  return std::ranges::min(nodes, {}, [&](NodeId node) {
    return std::tuple(shard.lacks_copies(node), busy_.is_in_the_way(shard, node),
                      headroom_.load(node), headroom_.cores_used(node));
  });
}

Nodes Relief::able_members(const ShardView& shard) const {
  Nodes members = without(members_of(shard.config()), *shard.owner);
  std::erase_if(members, [&](NodeId node) {
    return !means_.can_take(node, shard) || headroom_.has_tried(shard, node);
  });
  return members;
}

std::optional<NodeId> Relief::worst_follower(const ShardView& shard) const {
  const Nodes followers =
      without(without(members_of(shard.config()), *shard.owner), home_of(shard));
  if (followers.empty()) return std::nullopt;
  return std::ranges::max(followers, {}, [&](NodeId node) {
    return std::tuple(shard.is_ailing(node), headroom_.is_short(node), headroom_.load(node));
  });
}

void Relief::note(NodeId giver, std::string_view what, const ShardView& shard, NodeId taker) {
  lines_.push_back(headroom_.describe(giver, what, shard, taker));
}

}  // namespace perdure::coordinator
