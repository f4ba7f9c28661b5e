#include "dashboard/recovery.h"

namespace perdure::dashboard {
namespace {

/// A shard that is handed over has no owner for less than this, as far as polling can tell.
constexpr Duration hand_over_max = 1500ms;
/// Nodes that fail together are last heard from within this time.
constexpr Duration same_moment = 100ms;
/// A node that was lost longer than this before a recovery began is no part of it.
constexpr Duration same_outage = 5s;
constexpr std::size_t points_max = 400;

Json names_of(const std::set<NodeId>& nodes) {
  Json names = Json::array();
  for (const NodeId node : nodes) names.push_back(name_of(node));
  return names;
}

}  // namespace

void Recovery::on_loss(NodeId node, const ShardMap::Claims& shards, Instant since) {
  for (const auto& [shard, ballot] : shards) include(shard, ballot, since);
  if (shards.empty()) {
    idle_losses_[node] = since;
  } else {
    under_way_->lost.insert(node);
  }
}

void Recovery::on_stopped(NodeId node) {
  if (under_way_) under_way_->stopped.insert(under_way_->lost.extract(node));
}

void Recovery::include(std::size_t shard, std::uint64_t ballot, Instant since) {
  if (!under_way_) under_way_ = Episode{.course = {{since, {}}}};
  Instant& began = under_way_->course.front().first;
  began = std::min(began, since);
  if (under_way_->shards.emplace(shard, ballot).second) under_way_->newcomers[shard] = since;
}

void Recovery::follow(const ShardMap& map, Instant now) {
  for (std::size_t number = 0; number < map.shards().size(); ++number) {
    const ShardMap::Shard& shard = map.shards()[number];
    if (now - shard.unowned_since.value_or(now) > hand_over_max) {
      include(number, shard.ballot, *shard.unowned_since);
      under_way_->has_unseen_start |= !shard.node;
    }
  }
  std::erase_if(idle_losses_, [&](const auto& loss) { return map.answers(loss.first); });
  if (!under_way_) return;
  for (const auto& [node, since] : std::exchange(idle_losses_, {})) {
    if (since + same_outage >= under_way_->course.front().first) under_way_->lost.insert(node);
  }

  Counts counts;
  bool has_new_owners = false;
  for (const auto& [number, old_ballot] : under_way_->shards) {
    const ShardMap::Shard& shard = map.shards()[number];
    const std::size_t active = shard.tally.running() + shard.tally.resuming();
    if (const auto newcomer = under_way_->newcomers.extract(number)) {
      under_way_->backdate(active, newcomer.mapped());
    }
    has_new_owners |= shard.ballot != old_ballot && !shard.is_inherited;
    if (shard.unowned_since) {
      ++counts.shards_unowned;
      counts.waiting += active;
    } else {
      counts.back += shard.tally.running();
      counts.resuming += shard.tally.resuming();
    }
  }
  under_way_->record(counts, now);
  if (counts.shards_unowned > 0 || (has_new_owners && counts.resuming > 0)) return;
  if (has_new_owners) finished_ = std::move(under_way_);
  under_way_.reset();
}

/// A loss is noticed some time after it happens.
void Recovery::Episode::backdate(std::size_t processes, Instant since) {
  for (auto& [at, counts] : course) {
    const bool was_lost = at + same_moment >= since;
    (was_lost ? counts.waiting : counts.back) += processes;
    counts.shards_unowned += was_lost ? 1 : 0;
  }
}

void Recovery::Episode::record(Counts counts, Instant now) {
  if (course.back().second == counts) return;
  if (course.size() == points_max) {
    for (std::size_t i = 1; i < points_max / 2; ++i) course[i] = course[2 * i];
    course.resize(points_max / 2);
  }
  course.emplace_back(now, counts);
}

std::optional<Instant> Recovery::changed_at() const {
  return under_way_ ? std::optional(under_way_->course.back().first) : std::nullopt;
}

Json Recovery::json(Instant now) const {
  const std::optional<Episode>& episode = under_way_ ? under_way_ : finished_;
  if (!episode) return {};
  const Instant began = episode->course.front().first;
  const auto& [last_change, latest] = episode->course.back();
  Json course = Json::array();
  for (const auto& [at, counts] : episode->course) {
    course.push_back({{"at_s", rounded_s(at - began)},
                      {"back", counts.back},
                      {"resuming", counts.resuming},
                      {"waiting", counts.waiting}});
  }
  return {{"over", !under_way_},
          {"took_s", rounded_s((under_way_ ? now : last_change) - began)},
          {"began_ago_s", rounded_s(now - began)},
          {"began_unseen", episode->has_unseen_start},
          {"lost", names_of(episode->lost)},
          {"stopped", names_of(episode->stopped)},
          {"shards", episode->shards.size()},
          {"shards_unowned", latest.shards_unowned},
          {"course", std::move(course)}};
}

}  // namespace perdure::dashboard
