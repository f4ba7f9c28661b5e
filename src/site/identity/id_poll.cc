#include "site/identity/id_poll.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "base/back_off.h"
#include "site/config/site_file.h"
#include "site/identity/recorded_id.h"

namespace perdure::site {
namespace {

constexpr Duration node_patience = 1s;
constexpr Duration pause_min = 2ms;
constexpr Duration pause_max = 1s;
constexpr Duration explain_after = 5s;

bool own_most_shards(const coordinator::NodeAdmin::Replies& replies) {
  std::set<std::uint64_t> owned;
  std::uint64_t shard_count = 0;
  for (const auto& reply : std::views::values(replies)) {
    if (!reply) continue;
    for (const store::ShardStatus& status : reply->shards()) {
      const store::ShardConfig& config = status.config();
      shard_count = std::max(shard_count, config.shard_count());
      if (status.owned() && config.shard() < config.shard_count()) owned.insert(config.shard());
    }
  }
  return owned.size() * 2 > shard_count;
}

}  // namespace

std::optional<SiteId> count_ids(SiteId recorded, const coordinator::NodeAdmin::Replies& replies) {
  std::set<std::uint64_t> sealed;
  for (const auto& reply : std::views::values(replies)) {
    if (reply && reply->site().is_sealed()) sealed.insert(reply->site().id());
  }
  std::map<SiteId, std::size_t> holders;
  std::size_t silent = 0;
  std::size_t voters = 0;
  for (const auto& reply : std::views::values(replies)) {
    if (reply && !reply->has_site()) continue;
    ++voters;
    ++(reply ? holders[SiteId{sealed.contains(reply->site().id()) ? reply->site().id() : 0}]
             : silent);
  }
  if (recorded != SiteId{} && holders.contains(recorded)) return recorded;
  if (recorded != SiteId{} && silent > 0) return std::nullopt;
  for (const auto& [id, count] : holders) {
    if (count * 2 > voters) return id;
  }
  // The silent ones may have been retired, or lost and replaced, long ago.
  if (holders.size() == 1 && own_most_shards(replies)) return holders.begin()->first;
  return std::nullopt;
}

IdPoll::IdPoll(const Context& context, std::function<void(SiteId)> done)
    : context_(context),
      done_(std::move(done)),
      nodes_(*context.loop, *context.network, {}),
      began_(context.loop->now()) {
  ask();
}

void IdPoll::ask() {
  const Site site = read_site(context_.site.file).value_or(context_.site);
  if (std::exchange(addresses_, site.node_addresses()) != addresses_) nodes_.set_nodes(addresses_);
  nodes_.ask_all({}, node_patience, [this, recorded = site.id](const auto& replies) {
    if (const std::optional<SiteId> id = count_ids(recorded, replies)) {
      if (*id != SiteId{} && *id != recorded) try_to_record_id(context_.site, *id);
      timer_ = context_.loop->after(0s, [done = done_, id = *id] { done(id); });
      return;
    }
    const Duration waited = context_.loop->now() - began_;
    if (waited >= explain_after && !std::exchange(has_complained_, true)) {
      spdlog::warn("waiting for the site's ID: {}",
                   recorded == SiteId{} ? "site.toml has no `id`, and most nodes do not tell one"
                                        : "no node that answers has the `id` in site.toml");
    }
    timer_ = context_.loop->after(back_off(waited, pause_min, pause_max), [this] { ask(); });
  });
}

}  // namespace perdure::site
