#include "coordinator/placement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "base/invariant.h"
#include "store/log/config.h"

namespace perdure::coordinator {
namespace {

/// A node, with its names turned into numbers, and what it has been given so far.
struct Seat {
  NodeId id;
  std::size_t rack = 0;
  /// No two members of a shard share one.
  std::size_t domain = 0;
  int replicas = 0;
  /// Shards that it would inherit, by the rack of their home.
  std::vector<int> inherits;
  /// Shards that it holds, by their home.
  std::vector<int> shared_with;
};

using Members = std::vector<std::size_t>;

/// Ordered so that the racks take turns.
std::vector<Seat> make_seats(std::vector<NodePlace> nodes) {
  std::ranges::sort(nodes, {}, &NodePlace::id);
  std::map<std::string, std::size_t> racks;
  std::map<std::string, std::size_t> machines;
  for (const NodePlace& node : nodes) {
    racks.emplace(node.rack, racks.size());
    machines.emplace(node.machine, machines.size());
  }

  std::map<std::pair<int, std::size_t>, Seat> by_turn;
  std::vector<int> turns(racks.size());
  for (const NodePlace& node : nodes) {
    const std::size_t rack = racks[node.rack];
    by_turn[{turns[rack]++, rack}] = {
        .id = node.id,
        .rack = rack,
        .domain = racks.size() >= racks_to_outlive_one ? rack : machines[node.machine],
        .inherits = std::vector<int>(racks.size()),
        .shared_with = std::vector<int>(nodes.size())};
  }
  std::vector<Seat> seats;
  seats.reserve(by_turn.size());
  for (auto& [turn, seat] : by_turn) seats.push_back(std::move(seat));
  return seats;
}

/// Adds the best seat that is apart from the members so far, if there is one.
void add_member(std::vector<Seat>& seats, Members& members) {
  const std::size_t home = members.front();
  const bool is_successor = members.size() == 1;
  const auto count_members = [&](const Seat& seat, std::size_t Seat::* field) {
    return std::ranges::count(members, seat.*field, [&](std::size_t m) { return seats[m].*field; });
  };
  const auto cost = [&](const Seat& seat) {
    return std::tuple(count_members(seat, &Seat::rack),
                      is_successor ? seat.inherits[seats[home].rack] : seat.replicas,
                      seat.shared_with[home], seat.replicas);
  };

  std::optional<std::size_t> best;
  for (std::size_t step = 1; step < seats.size(); ++step) {
    const std::size_t candidate = (home + step) % seats.size();
    if (count_members(seats[candidate], &Seat::domain) > 0) continue;
    if (!best || cost(seats[candidate]) < cost(seats[*best])) best = candidate;
  }
  if (!best) return;
  members.push_back(*best);
  ++seats[*best].replicas;
  ++seats[*best].shared_with[home];
  if (is_successor) ++seats[*best].inherits[seats[home].rack];
}

}  // namespace

std::vector<store::ShardConfig> place_shards(std::vector<NodePlace> nodes,
                                             std::size_t shard_count) {
  INVARIANT(!nodes.empty());
  std::vector<Seat> seats = make_seats(std::move(nodes));
  std::vector<Members> shards(shard_count);
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    shards[shard] = {shard % seats.size()};
    ++seats[shard % seats.size()].replicas;
  }
  // Rank by rank, so that the later members can even out what the successors left uneven.
  for (std::size_t rank = 1; rank < store::members_max; ++rank) {
    for (Members& members : shards) add_member(seats, members);
  }

  std::vector<store::ShardConfig> configs(shard_count);
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    configs[shard].set_shard(shard);
    configs[shard].set_shard_count(shard_count);
    configs[shard].set_version(1);
    for (const std::size_t seat : shards[shard]) configs[shard].add_members(seats[seat].id.value());
  }
  return configs;
}

Error wrong_shard_count(std::size_t recorded, std::size_t configured) {
  return {EINVAL,
          fmt::format("this site was made with {0} shards, not {1}; put shards = {0} in site.toml",
                      recorded, configured)};
}

}  // namespace perdure::coordinator
