#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/back_off.h"

namespace perdure::coordinator {
namespace {

constexpr std::uint32_t plan_version = 1;
constexpr const char* plan_key = "shards";
constexpr const char* election_key = "coordinator";
constexpr Duration election_term = 5s;
constexpr Duration node_patience = 2s;
constexpr Duration pause_min = 2ms;
constexpr Duration pause_max = 1s;

ShardPlan first_plan(const Coordinator::Options& options) {
  ShardPlan plan;
  plan.set_version(plan_version);
  for (store::ShardConfig& config : place_shards(options.nodes, options.shard_count)) {
    plan.add_uncreated(config.shard());
    *plan.add_shards() = std::move(config);
  }
  return plan;
}

bool answered(const NodeAdmin::Replies& replies, std::uint64_t node) {
  const auto found = replies.find(NodeId{node});
  return found != replies.end() && found->second.has_value();
}

bool all_answered(const NodeAdmin::Replies& replies, const store::ShardConfig& config) {
  return std::ranges::all_of(config.members(), std::bind_front(answered, std::cref(replies)));
}

/// These may hold data. A member that still lacks one must learn it from the others.
std::set<std::uint64_t> shards_in_use(const NodeAdmin::Replies& replies) {
  std::set<std::uint64_t> shards;
  for (const auto& [node, reply] : replies) {
    if (!reply) continue;
    for (const store::ShardStatus& status : reply->shards()) {
      if (status.owned() || status.committed() > 0) shards.insert(status.config().shard());
    }
  }
  return shards;
}

}  // namespace

Coordinator::Coordinator(io::Loop& loop, io::Network& network, control::Store& control,
                         Options options)
    : loop_(loop),
      control_(control),
      options_(std::move(options)),
      nodes_(loop, network, options_.addresses),
      started_at_(loop.now()) {
  begin_round();
}

void Coordinator::begin_round() {
  control_.lease(election_key, election_term, lifetime_.guard([this](const Result<bool>& held) {
    if (!held) return end_round(std::unexpected(held.error()));
    if (std::exchange(elected_, *held) != *held) {
      spdlog::info(elected_ ? "elected" : "no longer elected");
      elected_at_ = loop_.now();
    }
    if (!elected_ || stage_ == Stage::created) return end_round({});
    if (stage_ == Stage::unknown) return read_plan({});
    nodes_.ask_all({}, node_patience, [this](const Replies& survey) { read_plan(survey); });
  }));
}

void Coordinator::end_round(const Result<>& outcome) {
  const std::string trouble = outcome ? "" : outcome.error().message;
  if (std::exchange(last_trouble_, trouble) != trouble && !outcome) spdlog::info("{}", trouble);
  // A new site waits for its first rounds, so they follow each other closely.
  const bool is_idle = outcome && (!elected_ || stage_ == Stage::created);
  const Duration pause = back_off(loop_.now() - started_at_, pause_min, pause_max);
  timer_ = loop_.after(is_idle ? pause_max : pause, [this] { begin_round(); });
}

void Coordinator::read_plan(Replies survey) {
  control_.get(plan_key, lifetime_.guard([this, survey = std::move(survey)](const auto& item) {
    const Result<> begun = item ? on_plan(*item, survey) : std::unexpected(item.error());
    if (!begun) end_round(begun);
  }));
}

Result<> Coordinator::on_plan(const std::optional<control::Item>& item, const Replies& survey) {
  stage_ = Stage::creating;
  if (!item) {
    write_plan(first_plan(options_), control::Revision{0});
    return {};
  }
  ShardPlan plan;
  if (!plan.ParseFromString(item->value) || plan.version() != plan_version) {
    return fail(EPROTO, "the plan of the shards is damaged, or from a newer Perdure");
  }
  if (std::cmp_not_equal(plan.shards_size(), options_.shard_count)) {
    return std::unexpected(wrong_shard_count(plan.shards_size(), options_.shard_count));
  }
  if (plan.uncreated().empty()) stage_ = Stage::created;
  create(std::move(plan), item->revision, survey);
  return {};
}

void Coordinator::create(ShardPlan plan, control::Revision revision, const Replies& survey) {
  const bool out_of_patience = loop_.now() - elected_at_ >= options_.patience;
  std::set<std::uint64_t> created = shards_in_use(survey);
  std::vector<store::ShardConfig> sent;
  NodeAdmin::Requests requests;
  for (const std::uint64_t shard : plan.uncreated()) {
    const store::ShardConfig& config = plan.shards().at(shard);
    if (created.contains(shard) || (!all_answered(survey, config) && !out_of_patience)) continue;
    sent.push_back(config);
    for (const std::uint64_t node : config.members()) {
      if (answered(survey, node)) *requests[NodeId{node}].add_create() = config;
    }
  }

  nodes_.ask_again(requests, node_patience,
                   [=, this, plan = std::move(plan)](const Replies& replies) mutable {
                     for (const store::ShardConfig& config : sent) {
                       if (all_answered(replies, config)) created.insert(config.shard());
                     }
                     record(std::move(plan), revision, created);
                   });
}

void Coordinator::record(ShardPlan plan, control::Revision revision,
                         const std::set<std::uint64_t>& created) {
  auto& uncreated = *plan.mutable_uncreated();
  const auto gone = std::ranges::remove_if(
      uncreated, [&](std::uint64_t shard) { return created.contains(shard); });
  if (gone.empty()) return end_round({});
  uncreated.erase(gone.begin(), gone.end());
  write_plan(plan, revision);
}

void Coordinator::write_plan(const ShardPlan& plan, control::Revision revision) {
  // Whether it won or lost a race, the next round reads what the plan now is.
  control_.compare_and_put(plan_key, revision, plan.SerializeAsString(),
                           lifetime_.guard([this](const Result<bool>& written) {
                             end_round(written ? Result<>{} : std::unexpected(written.error()));
                           }));
}

}  // namespace perdure::coordinator
