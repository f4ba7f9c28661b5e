#include "coordinator/placement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <tuple>

#include "base/invariant.h"
#include "store/log/config.h"

namespace perdure::coordinator {
namespace {

/// How many nodes are spares of one home's shards.
constexpr std::size_t pool_size = 6;
/// Machines that follow each other in site.toml tend to have like loads, as when the busiest
/// servers come first. So from this size on, a node's neighbour is this part of the way round. It
/// is the golden section, which keeps any run of machines furthest apart.
constexpr std::size_t nodes_to_stride_min = 16;
constexpr double stride_share = 0.382;

/// Steps of this length meet every seat once.
std::size_t stride_among(std::size_t seats) {
  if (seats < nodes_to_stride_min) return 1;
  auto stride = static_cast<std::size_t>(stride_share * static_cast<double>(seats));
  while (std::gcd(stride, seats) != 1) ++stride;
  return stride;
}

/// A node, with its names turned into numbers, and what it has been given so far.
struct Seat {
  NodeId id;
  std::size_t rack = 0;
  /// No two members of a shard share one.
  std::size_t domain = 0;
  int replicas = 0;
  int spare_roles = 0;
  /// Shards that it would inherit, by the rack of their home.
  std::vector<int> inherits;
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
        .inherits = std::vector<int>(racks.size())};
  }
  std::vector<Seat> seats;
  seats.reserve(by_turn.size());
  for (auto& [turn, seat] : by_turn) seats.push_back(std::move(seat));
  return seats;
}

std::ptrdiff_t count_sharing(const std::vector<Seat>& seats, const Members& members,
                             std::size_t candidate, std::size_t Seat::* place) {
  return std::ranges::count(members, seats[candidate].*place,
                            [&](std::size_t member) { return seats[member].*place; });
}

/// The cheapest seat that may join `members`, or that follows the home among them if `or_a_member`.
/// Ties go to the fewest strides after the home.
std::optional<std::size_t> choose(const std::vector<Seat>& seats, const Members& members,
                                  bool or_a_member, auto cost) {
  const auto full_cost = [&](std::size_t seat) {
    const bool is_member = std::ranges::count(members, seat) > 0;
    return std::tuple(count_sharing(seats, members, seat, &Seat::rack) - is_member,
                      cost(seats[seat], is_member));
  };
  std::optional<std::size_t> best;
  const std::size_t stride = stride_among(seats.size());
  for (std::size_t step = 1; step < seats.size(); ++step) {
    const std::size_t seat = (members.front() + step * stride) % seats.size();
    const bool may_be_chosen = count_sharing(seats, members, seat, &Seat::domain) == 0 ||
                               (or_a_member && std::ranges::count(members, seat) > 0);
    if (may_be_chosen && (!best || full_cost(seat) < full_cost(*best))) best = seat;
  }
  return best;
}

/// By home: itself and its partners, who are just enough for a quorum.
std::vector<Members> choose_partners(const std::vector<Seat>& seats, std::size_t member_count) {
  std::vector<Members> teams(seats.size());
  for (std::size_t home = 0; home < seats.size(); ++home) teams[home] = {home};
  std::map<NodeId, int> partnerships;
  std::map<std::size_t, int> rack_sizes;
  for (const Seat& seat : seats) ++rack_sizes[seat.rack];
  // A partner bars the rest of its rack from being successors, so a rack's homes must differ.
  std::map<std::pair<std::size_t, std::size_t>, int> between_racks;
  for (std::size_t size = 1; size < store::quorum_of(member_count); ++size) {
    for (Members& team : teams) {
      const std::size_t rack = seats[team.front()].rack;
      const auto cost = [&](const Seat& seat, bool) {
        const double crowding = (between_racks[{rack, seat.rack}] + 1.0) / rack_sizes[seat.rack];
        return std::pair(partnerships[seat.id], crowding);
      };
      team.push_back(choose(seats, team, false, cost).value());
      ++partnerships[seats[team.back()].id];
      ++between_racks[{rack, seats[team.back()].rack}];
    }
  }
  return teams;
}

/// Makes a partner or a new member the second of `members`.
void choose_successor(std::vector<Seat>& seats, Members& members) {
  const std::size_t rack = seats[members.front()].rack;
  // Few other homes could use a partner, so it goes first.
  const auto cost = [&](const Seat& seat, bool is_member) {
    return std::tuple(seat.inherits[rack], !is_member, seat.replicas);
  };
  const std::optional<std::size_t> successor = choose(seats, members, true, cost);
  if (!successor) return;
  ++seats[*successor].inherits[rack];
  if (std::erase(members, *successor) == 0) ++seats[*successor].replicas;
  members.insert(members.begin() + 1, *successor);
}

void add_member(std::vector<Seat>& seats, Members& members) {
  const auto cost = [](const Seat& seat, bool) { return seat.replicas; };
  members.push_back(choose(seats, members, false, cost).value());
  ++seats[members.back()].replicas;
}

/// Two dark members stop a volume shard, and with it the programs of many shards. Partners are such
/// pairs anyway. So each swaps members with the shard of its home that adds the fewest other pairs.
void keep_volume_shards_among_partners(std::vector<Members>& shards, std::size_t shard_count,
                                       const std::vector<Members>& teams) {
  std::set<std::pair<std::size_t, std::size_t>> partners;
  for (const Members& team : teams) {
    for (const std::size_t one : team) {
      for (const std::size_t other : team) partners.emplace(one, other);
    }
  }
  const auto other_pairs = [&](const Members& members) {
    int count = 0;
    for (const std::size_t one : members) {
      for (const std::size_t other : members) count += partners.contains({one, other}) ? 0 : 1;
    }
    return count;
  };
  for (std::size_t shard = shard_count; shard < shards.size(); ++shard) {
    for (std::size_t other = shard % teams.size(); other < shard_count; other += teams.size()) {
      if (other_pairs(shards[other]) < other_pairs(shards[shard]))
        shards[other].swap(shards[shard]);
    }
  }
}

/// An owner keeps a link to each of its spares, so the shards of one home draw on a few nodes. But
/// they may all need theirs at once, and then copy faster to several.
std::vector<Members> choose_spares(std::vector<Seat>& seats, const std::vector<Members>& shards,
                                   std::vector<Members> pools, std::size_t rack_count) {
  const std::size_t team_size = pools.front().size();
  std::map<NodeId, int> pools_joined;
  for (std::size_t size = team_size; size < std::min(rack_count, team_size + pool_size); ++size) {
    for (Members& pool : pools) {
      const auto cost = [&](const Seat& seat, bool) { return pools_joined[seat.id]; };
      pool.push_back(choose(seats, pool, false, cost).value());
      ++pools_joined[seats[pool.back()].id];
    }
  }
  std::vector<Members> spares;
  for (const Members& members : shards) {
    Members& chosen = spares.emplace_back(pools[members.front()]);
    std::erase_if(chosen, [&](std::size_t seat) {
      return count_sharing(seats, members, seat, &Seat::rack) > 0;
    });
    std::ranges::stable_sort(chosen, {}, [&](std::size_t seat) { return seats[seat].spare_roles; });
    chosen.resize(store::spares_max);
    for (const std::size_t seat : chosen) ++seats[seat].spare_roles;
  }
  return spares;
}

}  // namespace

std::vector<store::ShardConfig> place_shards(std::vector<NodePlace> nodes, std::size_t shard_count,
                                             std::size_t volume_shards) {
  INVARIANT(!nodes.empty());
  const std::size_t total = shard_count + volume_shards;
  std::vector<Seat> seats = make_seats(std::move(nodes));
  std::set<std::size_t> domains;
  for (const Seat& seat : seats) domains.insert(seat.domain);
  const std::size_t member_count = std::min(store::members_max, domains.size());

  const std::vector<Members> teams = choose_partners(seats, member_count);
  std::vector<Members> shards(total);
  for (std::size_t shard = 0; shard < total; ++shard) {
    shards[shard] = teams[shard % seats.size()];
    for (const std::size_t seat : shards[shard]) ++seats[seat].replicas;
  }
  for (Members& members : shards) choose_successor(seats, members);
  // These come last, so that they can even out what the successors left uneven.
  for (Members& members : shards) {
    if (members.size() < member_count) add_member(seats, members);
  }

  keep_volume_shards_among_partners(shards, shard_count, teams);
  const std::size_t rack_count = seats.front().inherits.size();
  const std::vector<Members> spares = rack_count >= racks_to_outlive_two
                                          ? choose_spares(seats, shards, teams, rack_count)
                                          : std::vector<Members>(total);

  std::vector<store::ShardConfig> configs(total);
  for (std::size_t shard = 0; shard < total; ++shard) {
    configs[shard].set_shard(shard);
    configs[shard].set_shard_count(shard_count);
    configs[shard].set_volume_shards(volume_shards);
    configs[shard].set_version(1);
    for (const std::size_t seat : shards[shard]) configs[shard].add_members(seats[seat].id.value());
    for (const std::size_t seat : spares[shard]) configs[shard].add_spares(seats[seat].id.value());
  }
  return configs;
}

std::vector<NodeId> homes_in_turn(std::vector<NodePlace> nodes) {
  std::vector<NodeId> homes;
  std::ranges::transform(make_seats(std::move(nodes)), std::back_inserter(homes), &Seat::id);
  return homes;
}

Error wrong_shard_count(std::size_t recorded, std::size_t configured) {
  return {EINVAL,
          fmt::format("this site was made with {0} shards, not {1}; put shards = {0} in site.toml",
                      recorded, configured)};
}

}  // namespace perdure::coordinator
