#include "coordinator/symptoms.h"

#include <algorithm>

namespace perdure::coordinator {
namespace {

/// A node is slow only past these, which no sound machine reaches at any load that it can carry.
/// The first means that the loop is held up for a third of the time.
constexpr Duration slow_loop = 25ms;
constexpr Duration slow_write = 100ms;
/// And only at this many times the median of the other nodes.
constexpr int outlier_factor = 8;

/// What the owners of the shards that a node follows say of it.
struct Standing {
  int keeps_up = 0;
  int ails = 0;
  /// The racks of the owners that say the latter.
  std::set<std::size_t> racks;
};

using Readings = std::map<NodeId, Duration>;

bool is_outlier(NodeId node, const Readings& readings, Duration least, auto is_comparable) {
  if (!readings.contains(node) || readings.at(node) < least) return false;
  std::vector<Duration> others;
  for (const auto& [other, delay] : readings) {
    if (other != node && is_comparable(other)) others.push_back(delay);
  }
  if (others.size() < 2) return false;
  const auto median = others.begin() + std::ssize(others) / 2;
  std::ranges::nth_element(others, median);
  return readings.at(node) >= outlier_factor * *median;
}

std::map<NodeId, store::Ailment> find_slow(const Survey& survey, const Terrain& terrain) {
  Readings loops;
  Readings writes;
  for (const auto& [node, delays] : survey.delays) {
    if (!terrain.may_hold(node) || !survey.can_write(node)) continue;
    loops[node] = 1us * delays.loop_us();
    if (delays.has_write_us()) writes[node] = 1us * delays.write_us();
  }
  std::map<NodeId, store::Ailment> slow;
  for (const NodeId node : survey.answered) {
    // The nodes of a busy host share its cores, and the one with most to do waits longest for them.
    const auto is_apart = [&](NodeId other) {
      return terrain.host_of(node) != terrain.host_of(other);
    };
    if (is_outlier(node, loops, slow_loop, is_apart)) {
      slow[node] = store::SLOW_LOOP;
    } else if (is_outlier(node, writes, slow_write, [](NodeId) { return true; })) {
      slow[node] = store::SLOW_DISK;
    }
  }
  return slow;
}

}  // namespace

Symptoms::Symptoms(const Survey& survey, const Terrain& terrain)
    : slow(find_slow(survey, terrain)) {
  std::map<NodeId, Standing> standings;
  for (const ShardView& shard : survey.shards) {
    if (!shard.owner || !terrain.may_hold(*shard.owner)) continue;
    for (const NodeId node : members_of(shard.config())) {
      const auto replica = shard.replicas.find(node);
      const bool answers = replica != shard.replicas.end();
      if (survey.answered.contains(node) && !(answers && replica->second.proven())) {
        unproven.insert(node);
      }
      // A full disk has its own remedy.
      const bool is_full = answers && replica->second.disk_fails() && survey.can_write(node);
      if (node == shard.owner || is_full) continue;
      Standing& standing = standings[node];
      ++(shard.is_ailing(node) ? standing.ails : standing.keeps_up);
      if (shard.is_ailing(node)) standing.racks.insert(terrain.domain_of(*shard.owner));
    }
  }
  for (const NodePlace& place : terrain.places()) {
    const auto& [keeps_up, ails, racks] = standings[place.id];
    if (!survey.can_write(place.id)) {
      if (ails >= keeps_up) absent.insert(place.id);
    } else if (ails > keeps_up && racks.size() > 1) {
      // The word of one rack may only mean that the path from there is bad.
      behind.insert(place.id);
    }
  }
}

std::string_view describe(store::Ailment ailment) {
  switch (ailment) {
    case store::SLOW_LOOP:
      return "it was held up far more than other nodes, as by a want of CPU time or memory";
    case store::SLOW_DISK:
      return "its disk was far slower than other nodes'";
    case store::BEHIND:
      return "its replicas could not keep up, as on a slow link";
    default:
      return "it kept dropping out, as with a bad link or repeated crashes";
  }
}

}  // namespace perdure::coordinator
