#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/back_off.h"
#include "base/site_id.h"

namespace perdure::coordinator {
namespace {

constexpr const char* election_key = "coordinator";
constexpr Duration election_term = 5s;
constexpr Duration watch_gap_max = 3 * election_term;
constexpr Duration node_patience = 1s;
constexpr Duration creation_patience = 3s;
constexpr Duration pause_min = 2ms;
constexpr std::size_t note_keepers = 3;

std::optional<Notes> latest_notes(const Survey& survey, const NodeAdmin::Replies& replies) {
  std::optional<Notes> latest;
  for (const NodeId node : survey.answered) {
    Notes notes;
    if (!notes.ParseFromString(replies.at(node)->notes()) || notes.round() == 0) continue;
    if (!latest || notes.round() > latest->round()) latest = std::move(notes);
  }
  return latest;
}

/// In different racks, as far as that goes.
std::map<NodeId, std::string> entrust(const Notes& notes, const Survey& survey,
                                      const Terrain& terrain) {
  std::map<NodeId, std::string> kept;
  Nodes keepers;
  for (const NodeId node : survey.answered) {
    if (keepers.size() == note_keepers || !terrain.fits(node, keepers)) continue;
    keepers.push_back(node);
    kept[node] = notes.SerializeAsString();
  }
  return kept;
}

bool all_answered(const NodeAdmin::Replies& replies, const store::ShardConfig& config) {
  return std::ranges::all_of(members_of(config), [&](NodeId node) {
    return replies.contains(node) && replies.at(node).has_value();
  });
}

/// A new site waits for all its nodes. An upgraded one may list some that hold nothing.
std::optional<NodeId> first_awaited(const Survey& survey, const ShardPlan& plan, bool is_new) {
  if (is_new) return survey.silent.empty() ? std::nullopt : std::optional(*survey.silent.begin());
  for (const store::ShardConfig& config : plan.shards()) {
    for (const NodeId node : members_of(config)) {
      if (survey.is_missing(node)) return node;
    }
  }
  return survey.first_missing();
}

Result<> check_answered(std::optional<NodeId> missing) {
  if (!missing) return {};
  return fail(EAGAIN, "shards are created only once every node has answered, and node-{} has not",
              missing->value());
}

/// Adds those from `first` on to the plan.
void plan_shards(ShardPlan& plan, std::vector<NodePlace> places, std::size_t first,
                 bool with_volume_shards = true) {
  const std::size_t count = plan.shard_count();
  for (store::ShardConfig& config : place_shards(
           std::move(places), count, with_volume_shards ? store::volume_shard_count(count) : 0)) {
    if (config.shard() < first) continue;
    plan.add_uncreated(config.shard());
    *plan.add_shards() = std::move(config);
  }
  plan.set_has_volume_shards(with_volume_shards);
}

void log_changes(const store::Quarantine& before, const store::Quarantine& after) {
  for (const auto& [node, ailment] : after) {
    if (before.contains(node)) continue;
    spdlog::warn("quarantining node-{}: {}", node.value(), describe(ailment));
  }
  for (const auto& [node, ailment] : before) {
    if (!after.contains(node)) spdlog::info("ending the quarantine of node-{}", node.value());
  }
}

}  // namespace

Coordinator::Coordinator(io::Loop& loop, io::Network& network, control::Store& control,
                         Options options)
    : loop_(loop),
      control_(control),
      options_(std::move(options)),
      nodes_(loop, network, options_.roll.addresses),
      started_at_(loop.now()) {
  begin_round();
}

void Coordinator::report(metrics::Page& page) const {
  page.gauge("perdure_coordinator_elected", "1 for the one that places shards.",
             is_elected_ ? 1 : 0);
  page.gauge("perdure_control_store_up", "1 if etcd answered its last request.",
             control_answers_ ? 1 : 0);
  page.gauge("perdure_coordinator_obstructed", "1 if its last round was held up. Its log says why.",
             last_trouble_.empty() ? 0 : 1);
  std::vector<std::pair<std::string, double>> retired;
  std::vector<std::pair<std::string, double>> quarantined;
  const store::Exclusions known = is_elected_ ? exclusions_ : store::Exclusions{};
  retired.reserve(known.retired.size());
  for (const NodeId node : known.retired) {
    retired.emplace_back(fmt::format("node-{}", node.value()), 1);
  }
  for (const auto& [node, ailment] : known.quarantined) {
    quarantined.emplace_back(fmt::format("node-{}", node.value()), 1);
  }
  page.gauges("perdure_node_quarantined", "1 for each node that flaps or crawls, and is set aside.",
              "node", quarantined);
  page.gauges("perdure_node_retired", "1 for each node that is to hold nothing.", "node", retired);
}

void Coordinator::begin_round() {
  round_began_ = loop_.now();
  if (next_roll_) {
    options_.roll = *std::exchange(next_roll_, std::nullopt);
    nodes_.set_nodes(options_.roll.addresses);
  }
  control_.lease(election_key, options_.name, election_term,
                 lifetime_.guard([this](const Result<bool>& held) {
                   control_answers_ = held.has_value();
                   const bool elected = held.value_or(false);
                   if (std::exchange(is_elected_, elected) != elected) {
                     spdlog::info(elected ? "elected" : "no longer elected");
                   }
                   // Another may have watched since. But a coordinator whose link flaps may keep
                   // its lease, and knows more than its notes say.
                   if (loop_.now() - elected_at_ > watch_gap_max) steward_.reset();
                   if (!elected)
                     return end_round(held ? Result<>{} : std::unexpected(held.error()));
                   elected_at_ = loop_.now();
                   nodes_.ask_each(survey_requests(), node_patience,
                                   [this](const Replies& replies) { on_replies(replies); });
                 }));
}

NodeAdmin::Requests Coordinator::survey_requests() const {
  NodeAdmin::Requests requests;
  for (const auto& [node, address] : options_.roll.addresses) {
    store::AdminRequest& request = requests[node];
    request.set_wants_notes(!steward_);
    if (steward_ && notes_.contains(node)) request.set_notes(notes_.at(node));
  }
  return requests;
}

void Coordinator::end_round(const Result<>& outcome) {
  const std::string trouble = outcome ? "" : outcome.error().message;
  if (std::exchange(last_trouble_, trouble) != trouble && !outcome) spdlog::info("{}", trouble);
  // A new site waits for its first rounds, so they follow each other closely.
  const bool is_idle =
      (all_created_ && (has_volume_shards_ || !options_.import)) || (outcome && !is_elected_);
  const Duration pause = back_off(loop_.now() - started_at_, pause_min, options_.survey_every);
  // Slow nodes lengthen a round, just when the next is needed soonest.
  const Duration rest =
      std::max(round_began_ + options_.survey_every - loop_.now(), options_.survey_every / 4);
  timer_ = loop_.after(is_idle ? rest : pause, [this] { begin_round(); });
}

void Coordinator::on_replies(const Replies& replies) {
  read_plan(control_, lifetime_.guard([this, replies](Result<StoredPlan> stored) {
    const Result<> begun =
        stored ? on_plan(std::move(*stored), replies) : std::unexpected(stored.error());
    if (!begun) end_round(begun);
  }));
}

Result<> Coordinator::on_plan(StoredPlan stored, const Replies& replies) {
  const Survey survey(replies, options_.shard_count);
  const std::size_t recorded = stored.exists() ? stored.plan.shard_count() : survey.recorded_count;
  if (recorded != options_.shard_count) {
    return std::unexpected(wrong_shard_count(recorded, options_.shard_count));
  }
  if (!stored.exists()) return make_plan(survey);
  if (stored.plan.site_id() == 0) {
    stored.plan.set_site_id(loop_.random() | 1);
    write(std::move(stored));
    return {};
  }
  if (stored.catch_up(survey.exclusions)) {
    write(std::move(stored));
    return {};
  }
  exclusions_ = stored.exclusions();
  all_created_ = stored.plan.uncreated().empty();
  has_volume_shards_ |= all_created_ && stored.plan.has_volume_shards();
  if (!all_created_) return create(std::move(stored), survey);
  std::string obstacle;
  if (!stored.plan.has_volume_shards() && options_.import) {
    const Result<> begun = add_volume_shards(stored, survey);
    if (begun) return {};
    obstacle = "the site has no volume shards yet: " + begun.error().message;
  }
  tend(survey, replies, std::move(stored), std::move(obstacle));
  return {};
}

Result<> Coordinator::make_plan(const Survey& survey) {
  StoredPlan stored;
  stored.plan.set_shard_count(options_.shard_count);
  stored.plan.set_site_id(survey.site.id() != 0 ? survey.site.id() : loop_.random() | 1);
  stored.catch_up(exclusions_);
  stored.catch_up(survey.exclusions);
  if (stored.exclusions().version == 0) stored.set_drained(survey.drained);
  if (all_created_ || std::ranges::any_of(survey.shards, &ShardView::used)) {
    spdlog::warn("the control store has lost the plan of the shards; going by what the nodes hold");
  } else {
    TRY(check_answered(first_awaited(survey, stored.plan, true)));
    plan_shards(stored.plan, options_.roll.places, 0, options_.founds_volume_shards);
  }
  if (stored.plan.uncreated().empty() || !options_.may_found) {
    write(std::move(stored));
    return {};
  }
  options_.may_found(lifetime_.guard([this, stored = std::move(stored)](const Result<>& is_new) {
    is_new ? write(stored) : end_round(is_new);
  }));
  return {};
}

Result<> Coordinator::add_volume_shards(StoredPlan stored, const Survey& survey) {
  const std::size_t count = options_.shard_count;
  if (has_volume_shards_ ||
      std::ranges::any_of(std::views::drop(survey.shards, count), &ShardView::used)) {
    stored.plan.set_has_volume_shards(true);
    write(std::move(stored));
    return {};
  }
  TRY(check_answered(survey.first_missing()));
  // Otherwise the disks that have a position may not be among those that answer.
  for (std::size_t shard = 0; shard < count; ++shard) {
    if (!survey.shards[shard].owner) return fail(EAGAIN, "shard {} has no owner", shard);
  }
  Roll roll = options_.roll;
  std::erase_if(roll.places, [&](const NodePlace& place) {
    return exclusions_.retired.contains(place.id) || survey.silent.contains(place.id);
  });
  std::erase_if(roll.addresses, [&](const auto& one) { return survey.silent.contains(one.first); });
  if (roll.places.empty()) return fail(EAGAIN, "every node is retired");
  options_.import(roll.addresses,
                  lifetime_.guard([this, stored = std::move(stored),
                                   places = roll.places](Result<FirstRecords> records) mutable {
                    if (!records) return end_round(std::unexpected(records.error()));
                    plan_shards(stored.plan, std::move(places), options_.shard_count);
                    for (store::ShardConfig& config : *stored.plan.mutable_shards()) {
                      config.set_first_record((*records)[ShardId{config.shard()}]);
                    }
                    write(std::move(stored));
                  }));
  return {};
}

Result<> Coordinator::create(StoredPlan stored, const Survey& survey) {
  const std::optional<NodeId> awaited =
      first_awaited(survey, stored.plan, stored.plan.shards(0).shard() == 0);
  std::set<std::uint64_t> created;
  std::vector<store::ShardConfig> sent;
  // Its shards are not new, even if the disks that hold them have yet to return.
  const bool is_earlier_site =
      are_different_sites(SiteId{survey.site.id()}, SiteId{stored.plan.site_id()});
  for (const std::uint64_t shard : stored.plan.uncreated()) {
    // A member that still lacks a shard that is in use must learn it from the others.
    if (shard < survey.shards.size() && survey.shards[shard].used) {
      created.insert(shard);
    } else if (!awaited && !is_earlier_site) {
      sent.push_back(stored.plan.shards().at(shard - stored.plan.shards(0).shard()));
    }
  }
  if (created.empty()) TRY(check_answered(awaited));
  if (created.empty() && is_earlier_site) {
    return fail(EAGAIN, "node-{} holds another site's store, so no shard is created",
                survey.marks.begin()->first.value());
  }

  NodeAdmin::Requests requests;
  for (const store::ShardConfig& config : sent) {
    for (const NodeId node : store::named_nodes(config)) *requests[node].add_create() = config;
  }
  store::SiteMark site = survey.site;
  if (survey.marks.empty()) {
    site.set_id(stored.plan.site_id());
    site.set_is_sealed(true);
  }
  for (auto& [node, request] : requests) *request.mutable_site() = site;
  nodes_.ask_again(requests, creation_patience,
                   [=, this, stored = std::move(stored)](const Replies& replies) mutable {
                     for (const store::ShardConfig& config : sent) {
                       if (all_answered(replies, config)) created.insert(config.shard());
                     }
                     record(std::move(stored), created);
                   });
  return {};
}

void Coordinator::record(StoredPlan stored, const std::set<std::uint64_t>& created) {
  auto& uncreated = *stored.plan.mutable_uncreated();
  const auto gone = std::ranges::remove_if(
      uncreated, [&](std::uint64_t shard) { return created.contains(shard); });
  if (gone.empty()) return end_round({});
  uncreated.erase(gone.begin(), gone.end());
  write(std::move(stored));
}

void Coordinator::write(StoredPlan stored) {
  // Whether it won or lost a race, the next round reads what the plan now is.
  write_plan(control_, std::move(stored), lifetime_.guard([this](const Result<bool>& written) {
    end_round(written ? Result<>{} : std::unexpected(written.error()));
  }));
}

void Coordinator::tend(const Survey& survey, const Replies& replies, StoredPlan stored,
                       std::string obstacle) {
  const Coordinator::Roll& roll = options_.roll;
  const Terrain terrain(roll.places, exclusions_.retired);
  if (!steward_) {
    steward_.emplace(options_.patience);
    if (const auto notes = latest_notes(survey, replies))
      steward_->recall(*notes, survey, loop_.now());
  }
  Steward::Advice advice = steward_->advise(survey, terrain, loop_.now(), exclusions_.quarantined);
  for (const std::string& shed : advice.sheds) spdlog::info("{}", shed);
  notes_ = entrust(steward_->notes(loop_.now()), survey, terrain);
  for (const NodeId node : survey.answered) {
    for (const std::uint64_t unknown : replies.at(node)->unknown_nodes()) {
      const auto address = roll.addresses.find(NodeId{unknown});
      if (address == roll.addresses.end()) continue;
      (*advice.requests[node].mutable_addresses())[unknown] = address->second.text();
    }
  }
  if (obstacle.empty()) obstacle = std::move(advice.obstacle);
  if (!survey.strangers.empty()) {
    obstacle =
        fmt::format("node-{} holds another site's store; give it its own folder, or an empty one",
                    survey.strangers.begin()->value());
  }
  survey.announce_eras(roll.addresses, advice.requests);
  survey.announce_site(stored.plan.site_id(), advice.requests);
  survey.announce_exclusions(exclusions_, advice.requests);
  stored.set_quarantined(advice.quarantined);
  nodes_.ask_again(advice.requests, node_patience,
                   [this, stored, obstacle = std::move(obstacle)](const Replies&) {
                     if (stored.exclusions() != exclusions_) {
                       log_changes(exclusions_.quarantined, stored.quarantined());
                       return write(stored);
                     }
                     end_round(obstacle.empty() ? Result<>{} : fail(EAGAIN, "{}", obstacle));
                   });
}

}  // namespace perdure::coordinator
