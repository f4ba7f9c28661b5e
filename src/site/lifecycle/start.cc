#include "site/lifecycle/start.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <set>
#include <thread>

#include "base/back_off.h"
#include "base/presence.h"
#include "coordinator/node_admin.h"
#include "names/subscriber.h"
#include "net/key_file.h"
#include "site/context.h"
#include "site/etcd/member.h"
#include "site/etcd/membership.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"
#include "site/identity/site_disk.h"
#include "site/identity/twin.h"
#include "site/lifecycle/launch.h"
#include "site/status/replicated_servers.h"
#include "site/status/roll_call.h"
#include "site/status/shard_health.h"

namespace perdure::site {
namespace {

constexpr Duration node_patience_min = 500ms;
constexpr Duration node_patience_max = 5s;
constexpr Duration names_patience = 2s;
/// Most servers have registered by then.
constexpr Duration explain_after = 1s;
/// A new member of etcd may wait to be admitted, and the site works without it.
constexpr Duration new_etcd_patience = 10s;
/// For the keeper of a dead member of etcd to say that it will start another.
constexpr Duration keeper_patience = 2s;
constexpr std::size_t sampled_nodes = 16;

/// Keeps a set of parts launched.
class Starter {
 public:
  struct Member {
    Part part;
    std::optional<Launched> launched;
    /// Once it has started.
    std::optional<std::string> address;
    bool is_new_etcd = part.kind == Kind::etcd && !has_log(part);
    bool had_no_folder = is_server(part.kind) && !is_present(part.dir()).value_or(true);
    /// It is a replicated server, whose own part has nothing more to do.
    bool is_left_to_nodes = false;
    /// Its marks say so, and the nodes do not.
    bool has_old_marks = false;
    /// When `launched` was first seen to have ended.
    std::optional<Instant> ended_at;
  };

  Starter(const Site& site, std::vector<Part> parts) : site_(site) {
    // What holds data takes longest to start, and calls wait for it. Nothing waits for etcd.
    std::ranges::stable_sort(
        parts, {}, [](const Part& part) { return is_server(part.kind) ? Kind::node : part.kind; });
    for (Part& part : parts) members_.push_back({.part = std::move(part)});
  }

  /// Launches what is not running. That includes a part which was still dying at the last look.
  Result<> look() {
    for (Member& member : members_) TRY(look_at(member));
    return {};
  }

  /// Waits until each launched part holds its folder or has ended. `status` cannot find it before.
  void await_folders(Duration patience) const {
    const Instant deadline = Instant::clock::now() + patience;
    for (const Member& member : members_) {
      while (member.launched && !member.address && !holder_of(member.part) &&
             !member.launched->ending() && Instant::clock::now() < deadline) {
        std::this_thread::sleep_for(2ms);
      }
    }
  }

  [[nodiscard]] const std::vector<Member>& members() const { return members_; }

  /// Replicated servers count if they start because every node does.
  [[nodiscard]] std::size_t launches() const {
    const auto is_launched = [&](const Part& part) { return launched_.contains(part.name); };
    const bool starts_site = std::ranges::all_of(site_.parts_of(Kind::node), is_launched);
    return std::ranges::count_if(members_, [&](const Member& member) {
      return is_launched(member.part) || (starts_site && member.is_left_to_nodes);
    });
  }

  /// Has the part of each replicated server run after all, once, if its marks are out of date.
  void check_marks(const ReplicatedServers& servers, bool are_all_listed) {
    for (Member& member : members_) {
      if (!member.is_left_to_nodes || launched_.contains(member.part.name)) continue;
      const auto found = servers.find(member.part.name);
      member.has_old_marks = found == servers.end() ? are_all_listed : found->second.is_stopped;
      member.is_left_to_nodes = !member.has_old_marks;
    }
  }

  /// Whether the part runs, or is about to.
  [[nodiscard]] bool expects(const Part& part) const { return starts(part) || holder_of(part); }

  [[nodiscard]] bool starts(const Part& part) const {
    const auto is_it = [&](const Member& member) { return member.part.name == part.name; };
    return std::ranges::any_of(members_, is_it);
  }

 private:
  Result<> look_at(Member& member) {
    if (member.is_left_to_nodes) return {};
    const auto ending = member.launched ? member.launched->ending() : std::nullopt;
    const auto holder = holder_of(member.part);
    if (ending) {
      // A member of etcd exits when it learns that it was replaced, and dies of old or damaged
      // data. Its keeper then starts it afresh.
      const bool is_kept = member.part.kind == Kind::etcd;
      const bool was_replaced = is_kept && (member.launched->has_succeeded() ||
                                            is_announced(member.part) || holder_of(member.part));
      member.ended_at = member.ended_at.value_or(Instant::clock::now());
      member.address.reset();
      if (is_kept && !was_replaced && Instant::clock::now() - *member.ended_at < keeper_patience)
        return {};
      member.ended_at.reset();
      member.is_left_to_nodes =
          member.launched->has_succeeded() && is_marked_replicated(member.part);
      member.launched.reset();
      if (member.is_left_to_nodes) return {};
      // If another holds the folder, ours has only lost a race with another starter's.
      if (!holder && !was_replaced) return fail(ECHILD, "{} {}", member.part.name, *ending);
    }
    // An announcement ends only once the folder is held, so that is looked at again after it.
    if (!holder && !member.launched && !is_announced(member.part) && !holder_of(member.part)) {
      member.is_left_to_nodes = !member.has_old_marks && is_marked_replicated(member.part) &&
                                !may_have_mark(member.part, Mark::stopped);
      if (member.is_left_to_nodes) return {};
      member.launched = TRY(Launched::start(site_, member.part));
      launched_.insert(member.part.name);
    }
    member.address = holder ? published_address(member.part, *holder) : std::nullopt;
    return {};
  }

  const Site& site_;
  std::vector<Member> members_;
  std::set<std::string> launched_;
};

/// Watches a Starter's parts until they are as ready as the options ask.
class Vigil {
 public:
  Vigil(const Context& context, Starter& starter, const StartOptions& options)
      : context_(context), starter_(starter), options_(options) {
    if (options.await == Await::ready &&
        std::ranges::all_of(context.site.parts_of(Kind::node),
                            std::bind_front(&Starter::expects, &starter))) {
      nodes_.emplace(*context.loop, *context.network, context.site.node_addresses());
    }
  }

  Result<> wait() {
    TRY(await([this] { return first_starting(); }));
    if (!nodes_) TRY(survey_once());
    watch_names();
    const auto first_awaited = [this]() -> Result<std::string> {
      if (nodes_) TRY(survey_shards(*nodes_));
      survey_replicated();
      const std::string awaited = first_unready();
      const bool waits_for_etcd =
          awaited.empty() && waited() < std::min(new_etcd_patience, options_.patience);
      return waits_for_etcd ? first_new_etcd() : awaited;
    };
    TRY(await(first_awaited));
    return warn_of_unadmitted();
  }

 private:
  /// Their verdicts may need machines that are started later. One that has come with no folder to a
  /// site that has run is likely to be refused.
  Result<> warn_of_unadmitted() const {
    for (const Starter::Member& member : starter_.members()) {
      if (!is_server(member.part.kind) || !member.launched) continue;
      if (names_ && names_->find(member.part.name) != nullptr) continue;
      if (member.had_no_folder && options_.await == Await::ready && context_.site.id != SiteId{}) {
        return fail(EAGAIN,
                    "{} has started with no data, and is refused if it had any. No name service "
                    "runs to tell; start the rest of the site, and see `perdure status`",
                    member.part.name);
      }
      spdlog::warn(
          "{} is not admitted yet, and may still be refused; see `perdure status` once "
          "the rest of the site is up",
          member.part.name);
    }
    return {};
  }

  [[nodiscard]] Duration waited() const { return context_.loop->now() - began_; }
  /// For one round of questions. It grows, since parts that are slow would miss every round.
  [[nodiscard]] Duration node_patience() const {
    return std::clamp(waited() / 4, node_patience_min, node_patience_max);
  }

  /// `first_awaited` gives what is still lacking, or nothing.
  Result<> await(const std::function<Result<std::string>()>& first_awaited) {
    for (;; context_.run_for(back_off(waited(), 5ms, 200ms))) {
      TRY(starter_.look());
      const std::string awaited = TRY(first_awaited());
      if (awaited.empty()) return {};
      if (waited() > options_.patience) {
        return fail(ETIMEDOUT,
                    "the site is not ready: {}; see `perdure status`, and each part's log",
                    awaited);
      }
      if (options_.on_progress) options_.on_progress(awaited);
    }
  }

  /// A part listens before it reads its folder, and answers only once it has accepted that.
  std::string first_starting() {
    std::vector<Attendee> silent;
    for (const Starter::Member& member : starter_.members()) {
      const Part& part = member.part;
      if (member.is_left_to_nodes) continue;
      if (!member.address) return fmt::format("{} is starting", part.name);
      if (member.launched && !is_server(part.kind) && part.kind != Kind::etcd &&
          !answered_.contains(part.name)) {
        silent.push_back({part, part.address});
      }
    }
    call_roll(context_, silent, {}, node_patience());
    std::string awaited;
    for (const Attendee& one : silent) {
      if (one.reply) answered_.insert(one.part.name);
      if (!one.reply && awaited.empty()) awaited = fmt::format("{} is starting", one.part.name);
    }
    return awaited;
  }

  /// Whether a replica runs or is about to. One on another machine does, unless it is known not to.
  [[nodiscard]] bool expects_names() const {
    std::vector<Attendee> others;
    for (const Part& replica : context_.site.parts_of(Kind::names)) {
      if (starter_.expects(replica)) return true;
      if (!is_here(replica)) others.push_back({replica, replica.address});
    }
    call_roll(context_, others, {}, node_patience());
    return std::ranges::any_of(others, [](const Attendee& one) {
      std::error_code ignored;
      return one.reply || (!one.is_stopped() && !exists(one.part.dir(), ignored));
    });
  }

  void watch_names() {
    const auto serves = [](const Starter::Member& member) { return is_server(member.part.kind); };
    const bool may_register = options_.await == Await::ready || shards_.are_all_owned();
    if (!may_register || std::ranges::none_of(starter_.members(), serves) || !expects_names())
      return;
    names_ = names::subscribe(*context_.loop, *context_.network,
                              context_.site.addresses_of(Kind::names), [](const auto&) {});
    if (options_.await == Await::ready) return;
    const Instant deadline = context_.loop->now() + names_patience;
    while (!names_->complete() && context_.loop->now() < deadline) context_.run_for(5ms);
  }

  /// After a power cut every machine does this at once. So a large site is asked as a whole only if
  /// most of a sample of its nodes own shards.
  Result<> survey_once() {
    std::vector<Part> all = context_.site.parts_of(Kind::node);
    if (all.size() > 2 * sampled_nodes) {
      std::ranges::shuffle(all, std::mt19937_64(context_.loop->random()));
      std::map<NodeId, io::Address> sample;
      for (std::size_t i = 0; i < all.size(); ++i) {
        if (i < sampled_nodes || starter_.starts(all[i]))
          sample[NodeId{all[i].number}] = all[i].address;
      }
      coordinator::NodeAdmin nodes(*context_.loop, *context_.network, sample);
      TRY(survey_shards(nodes));
      if (2 * owners_.size() < sample.size()) return {};
    }
    coordinator::NodeAdmin nodes(*context_.loop, *context_.network, context_.site.node_addresses());
    return survey_shards(nodes);
  }

  Result<> survey_shards(coordinator::NodeAdmin& nodes) {
    std::optional<NodeId> twin;
    nodes.ask_all({}, node_patience(), [&](const auto& replies) {
      const coordinator::Survey survey(replies, context_.site.shard_count);
      shards_ = judge_shards(survey, context_.site);
      for (const coordinator::ShardView& shard : survey.shards) {
        if (shard.owner) owners_.insert(*shard.owner);
      }
      for (const NodeId node : survey.strangers) {
        // Any other stranger is refused by its own node, once site.toml has the ID.
        if (replies.at(node)->site().id() == survey.site.id() &&
            survey.answered.size() > survey.silent.size())
          twin = node;
      }
      context_.loop->stop();
    });
    context_.loop->run();
    if (twin) {
      return fail(ESTALE,
                  "node-{} holds a store from another restore of this site's backup, and is shut "
                  "out; give it its own folder, or an empty one",
                  twin->value());
    }
    if (shards_.recorded_count != shards_.count) return fail(EINVAL, "{}", shards_.trouble);
    if (nodes_ && !shards_.hot_copies.empty()) {
      return fail(ESTALE, "the site waits: {}", shards_.hot_copies);
    }
    return {};
  }

  void survey_replicated() {
    if (!names_ || std::ranges::none_of(starter_.members(), &Starter::Member::is_left_to_nodes))
      return;
    const Duration patience = node_patience();
    const Duration deadline = waited() + patience;
    replicated_ = survey_servers(context_, context_.site.addresses_of(Kind::node), patience);
    // A node that has not answered may have a server that seems to be missing.
    const bool is_cut_short = waited() >= deadline && patience < node_patience_max;
    starter_.check_marks(replicated_,
                         !is_cut_short && shards_.are_all_owned() && waited() >= explain_after);
  }

  /// Empty if that replicated server is ready, or if it comes with part of a site whose other nodes
  /// may be started later.
  [[nodiscard]] std::string why_unready(const Part& part) const {
    const auto found = replicated_.find(part.name);
    const bool is_all_that_starts = options_.await == Await::ready &&
                                    std::ranges::all_of(starter_.members(), [](const auto& one) {
                                      return is_server(one.part.kind);
                                    });
    if (!nodes_ && !is_all_that_starts && (found == replicated_.end() || !found->second.node))
      return "";
    if (found == replicated_.end()) return fmt::format("no node has {}", part.name);
    const ReplicatedServer& server = found->second;
    if (nodes_ &&
        std::ranges::count(server.copies, "opening", &ReplicatedServer::Copy::state) > 0) {
      return fmt::format("a copy of {} is opening", part.name);
    }
    const names::Entry* entry = names_->find(part.name);
    if (server.serves() && entry != nullptr && entry->running() &&
        entry->address() == server.address)
      return "";
    return fmt::format("{} is not registered{}{}", part.name, server.trouble.empty() ? "" : ": ",
                       server.trouble);
  }

  [[nodiscard]] std::string first_unready() const {
    for (const auto& member : starter_.members()) {
      if (!member.address && !member.is_left_to_nodes)
        return fmt::format("{} is starting", member.part.name);
    }
    if (nodes_ && shards_.owned < shards_.count) {
      return fmt::format("{} of {} shards are owned; {}", shards_.owned, shards_.count,
                         shards_.trouble);
    }
    if (nodes_ && !shards_.are_all_owned()) {
      return fmt::format("{} of {} volume shards are owned; {}", shards_.volumes.owned,
                         shards_.volumes.count, shards_.trouble);
    }
    for (const auto& member : starter_.members()) {
      if (!names_ || !is_server(member.part.kind)) continue;
      if (member.is_left_to_nodes) {
        if (std::string why = why_unready(member.part); !why.empty()) return why;
        continue;
      }
      const names::Entry* entry = names_->find(member.part.name);
      // A new name needs etcd, which may be on a machine that is started later.
      if (entry == nullptr && options_.await == Await::started) continue;
      if (entry == nullptr || !entry->running() || entry->address() != member.address) {
        const auto address = io::Address::parse(*member.address);
        const bool asks =
            options_.explain && address && waited() >= std::min(explain_after, options_.patience);
        const std::string why = asks ? options_.explain(context_, member.part, *address) : "";
        return fmt::format("{} is not registered{}{}", member.part.name, why.empty() ? "" : ": ",
                           why);
      }
    }
    return "";
  }

  /// A site that is ready has taken its disk space. A late member would take it from programs.
  [[nodiscard]] std::string first_new_etcd() const {
    const auto expects = std::bind_front(&Starter::expects, &starter_);
    if (!nodes_ || !std::ranges::all_of(context_.site.parts_of(Kind::etcd), expects)) return "";
    for (const auto& member : starter_.members()) {
      if (member.is_new_etcd && !has_taken_its_space(member.part) && !is_in_reserve(member.part)) {
        return fmt::format("{} is making its log", member.part.name);
      }
    }
    return "";
  }

  const Context& context_;
  Starter& starter_;
  const StartOptions& options_;
  std::optional<coordinator::NodeAdmin> nodes_;
  std::unique_ptr<names::Subscriber> names_;
  ShardHealth shards_;
  std::set<NodeId> owners_;
  ReplicatedServers replicated_;
  std::set<std::string> answered_;
  Instant began_ = context_.loop->now();
};

/// Such a part would pass for one that runs.
Result<> await_dying(const std::vector<Part>& parts, Duration patience) {
  const Instant deadline = Instant::clock::now() + patience;
  for (const Part& part : parts) {
    for (auto pid = holder_of(part); pid && is_dying(*pid); pid = holder_of(part)) {
      if (Instant::clock::now() > deadline) {
        return fail(ETIMEDOUT, "{} is still ending, as process {}; its disk may hang", part.name,
                    *pid);
      }
      std::this_thread::sleep_for(2ms);
    }
  }
  return {};
}

/// Whether the others have rotated the key while these parts' machine was off.
Result<> check_key_is_current(const Context& context, const Starter& starter) {
  constexpr std::size_t witnesses_max = 5;
  std::vector<Attendee> witnesses;
  for (const Part& node : context.site.parts_of(Kind::node)) {
    if (witnesses.size() < witnesses_max && !starter.expects(node)) {
      witnesses.push_back({node, node.address});
    }
  }
  call_roll(context, witnesses, {}, 300ms);
  const auto refuses = [own = context.keys.held().ids()](const Attendee& witness) {
    return witness.is_at_odds_with(own);
  };
  const auto accepts = [&](const Attendee& witness) { return witness.reply && !refuses(witness); };
  const auto refuser = std::ranges::find_if(witnesses, refuses);
  if (refuser == witnesses.end() || std::ranges::any_of(witnesses, accepts)) return {};
  return fail(EACCES,
              "the parts have started, but {} does not agree with the key in {}. If the site's key "
              "was rotated while this machine was off, copy the key file of {} over it. The parts "
              "then join by themselves",
              refuser->part.name, context.site.key_file.string(), refuser->part.machine->name);
}

Result<> launch_and_await(const Site& site, Starter& starter, const StartOptions& options) {
  TRY(starter.look());
  if (options.await == Await::nothing && !options.on_launched) return {};
  const Context context = TRY(Context::open(site));
  starter.await_folders(options.patience);
  if (options.on_launched) TRY(options.on_launched(context));
  if (options.await == Await::nothing) return {};
  TRY(Vigil(context, starter, options).wait());
  return options.await == Await::started ? check_key_is_current(context, starter) : Result<>();
}

}  // namespace

Result<std::size_t> start_parts(const Site& site, std::vector<Part> parts,
                                const StartOptions& options) {
  TRY(net::make_key_file(site.key_file));
  TRY(check_may_change(site));
  TRY(await_dying(parts, options.patience));
  for (const Part& part : parts) {
    if (!holder_of(part)) TRY(check_user(site, part));
  }
  TRY(check_no_other_release_runs(site.parts));
  TRY(check_no_twin_runs(site, Purpose::start));
  if (options.on_checked) TRY(options.on_checked());
  note_disk(site.file);
  Starter starter(site, std::move(parts));
  const Result<> started = launch_and_await(site, starter, options);
  starter.await_folders(options.patience);
  TRY(started);
  return starter.launches();
}

}  // namespace perdure::site
