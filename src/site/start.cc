#include "site/start.h"

#include <algorithm>

#include "base/back_off.h"
#include "coordinator/node_admin.h"
#include "names/subscriber.h"
#include "net/key_file.h"
#include "site/context.h"
#include "site/etcd/member.h"
#include "site/launch.h"
#include "site/part_folder.h"
#include "site/roll_call.h"
#include "site/shard_health.h"

namespace perdure::site {
namespace {

constexpr Duration node_patience = 500ms;
/// Most servers have registered by then.
constexpr Duration explain_after = 1s;
/// A new member of etcd may wait to be admitted, and the site works without it.
constexpr Duration new_etcd_patience = 10s;

/// Keeps a set of parts launched.
class Starter {
 public:
  struct Member {
    Part part;
    std::optional<Launched> launched;
    /// Once it has started.
    std::optional<std::string> address;
    bool is_new_etcd = part.kind == Kind::etcd && !has_log(part);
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

  [[nodiscard]] const std::vector<Member>& members() const { return members_; }
  [[nodiscard]] std::size_t launches() const { return launches_; }

  /// Whether the part runs, or is about to.
  [[nodiscard]] bool expects(const Part& part) const {
    const auto is_it = [&](const Member& member) { return member.part.name == part.name; };
    return std::ranges::any_of(members_, is_it) || holder_of(part);
  }

 private:
  Result<> look_at(Member& member) {
    const auto ending = member.launched ? member.launched->ending() : std::nullopt;
    const auto holder = holder_of(member.part);
    if (ending) {
      member.launched.reset();
      // If another holds the folder, ours has only lost a race with another starter's.
      if (!holder) return fail(ECHILD, "{} {}", member.part.name, *ending);
    }
    if (!holder && !member.launched) {
      member.launched = TRY(Launched::start(site_, member.part));
      ++launches_;
    }
    member.address = holder ? published_address(member.part, *holder) : std::nullopt;
    return {};
  }

  const Site& site_;
  std::vector<Member> members_;
  std::size_t launches_ = 0;
};

/// Watches a Starter's parts until they are as ready as the options ask.
class Vigil {
 public:
  Vigil(const Context& context, Starter& starter, const StartOptions& options)
      : context_(context), starter_(starter), options_(options) {
    if (options.await != Await::ready) return;
    const Site& site = context.site;
    const auto expects = std::bind_front(&Starter::expects, &starter);
    if (std::ranges::all_of(site.parts_of(Kind::node), expects)) {
      nodes_.emplace(*context.loop, *context.network, site.node_addresses());
    }
    if (std::ranges::any_of(site.parts_of(Kind::names), expects)) {
      names_ = names::subscribe(*context.loop, *context.network, site.addresses_of(Kind::names),
                                [](const auto&) {});
    }
  }

  Result<> wait() {
    const Instant began = context_.loop->now();
    for (;;) {
      survey_shards();
      if (shards_.recorded_count != shards_.count) return fail(EINVAL, "{}", shards_.trouble);
      TRY(starter_.look());
      const Duration waited = context_.loop->now() - began;
      std::string awaited = first_awaited(waited);
      if (awaited.empty() && waited < std::min(new_etcd_patience, options_.patience)) {
        awaited = first_new_etcd();
      }
      if (awaited.empty()) return {};

      if (waited > options_.patience) {
        return fail(ETIMEDOUT,
                    "the site is not ready: {}; see `perdure status`, and each part's log",
                    awaited);
      }
      if (options_.on_progress) options_.on_progress(awaited);
      context_.run_for(back_off(waited, 5ms, 200ms));
    }
  }

 private:
  void survey_shards() {
    if (!nodes_) return;
    nodes_->ask_all({}, node_patience, [this](const auto& replies) {
      shards_ = judge_shards({replies, context_.site.shard_count}, context_.site);
      context_.loop->stop();
    });
    context_.loop->run();
  }

  [[nodiscard]] std::string first_awaited(Duration waited) const {
    for (const auto& member : starter_.members()) {
      if (!member.address) return fmt::format("{} is starting", member.part.name);
    }
    if (!shards_.trouble.empty() && shards_.owned < shards_.count) {
      return fmt::format("{} of {} shards are owned; {}", shards_.owned, shards_.count,
                         shards_.trouble);
    }
    for (const auto& member : starter_.members()) {
      if (!names_ || !is_server(member.part.kind)) continue;
      const names::Entry* entry = names_->find(member.part.name);
      if (entry == nullptr || !entry->running() || entry->address() != member.address) {
        const auto address = io::Address::parse(*member.address);
        const bool asks =
            options_.explain && address && waited >= std::min(explain_after, options_.patience);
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
      if (member.is_new_etcd && !has_taken_its_space(member.part)) {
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
};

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

}  // namespace

Result<std::size_t> start_parts(const Site& site, std::vector<Part> parts,
                                const StartOptions& options) {
  TRY(net::make_key_file(site.key_file));
  Starter starter(site, std::move(parts));
  TRY(starter.look());
  if (options.await != Await::nothing) {
    const Context context = TRY(Context::open(site));
    TRY(Vigil(context, starter, options).wait());
    if (options.await == Await::started) TRY(check_key_is_current(context, starter));
  }
  return starter.launches();
}

}  // namespace perdure::site
