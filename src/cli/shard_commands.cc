// shard list, shard vouch and shard accept-loss.

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/processes/lost_takers.h"
#include "cli/shards.h"
#include "coordinator/terrain.h"
#include "site/identity/founding.h"
#include "site/status/shard_health.h"

namespace perdure::cli {
namespace {

using coordinator::ShardView;
using coordinator::Survey;

/// Nodes that have only just started take less than this to find each other.
constexpr Duration second_look = 2s;
constexpr Duration owner_patience = 60s;

struct Options {
  site::Location location;
  std::vector<std::uint64_t> shards;
  bool all = false;
  bool json = false;
  bool yes = false;
};

std::string name_of(NodeId node) { return site::list_nodes({node}); }

std::vector<std::string> names_of(const coordinator::Nodes& nodes) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names), name_of);
  return names;
}

std::string state_of(const ShardView& shard, const Survey& survey,
                     const coordinator::Terrain& terrain) {
  const store::ShardStatus& status = shard.status;
  if (!shard.owner) return "waiting: " + site::why_waiting(shard, survey);
  if (status.changing()) return "changing";
  if (!status.ailing().empty()) {
    return "away or behind: " +
           site::list_nodes(coordinator::Nodes(status.ailing().begin(), status.ailing().end())) +
           (status.needs_spares() ? "; its spares stand in" : "");
  }
  if (std::string flaw = site::flaw_in_members(shard, terrain); !flaw.empty()) return flaw;
  if (std::string flaw = site::flaw_in_copies(shard); !flaw.empty()) return flaw;
  if (std::string flaw = site::flaw_in_spares(shard, terrain); !flaw.empty()) return flaw;
  coordinator::Nodes former = shard.lacking_tombstones();
  std::erase_if(former, [&](NodeId node) {
    return !survey.answered.contains(node) && !survey.silent.contains(node);
  });
  if (former.empty()) return "ok";
  return fmt::format(
      "former member not heard from: {}; start it, or if it is gone for good take it out of "
      "site.toml",
      site::list_nodes(former));
}

Result<int> list(const Options& options) {
  using Json = nlohmann::ordered_json;
  const site::Context context = TRY(open_site_to_look(options.location));
  const Survey survey = TRY(Shards(context).survey());
  const coordinator::Terrain terrain = site::terrain_of(survey, context.site);
  Json lists{{"shards", Json::array()}};
  std::vector<Row> rows{{"SHARD", "OWNER", "MEMBERS", "STATE"}};
  for (std::size_t number = 0; number < survey.shards.size(); ++number) {
    const ShardView& shard = survey.shards[number];
    const coordinator::Nodes members = coordinator::members_of(shard.config());
    const bool is_of_volumes = survey.is_volume_shard(number);
    const std::string state = state_of(shard, survey, terrain);
    if (is_of_volumes && state == "ok" && !options.all) continue;
    lists["shards"].push_back({{"shard", number},
                               {"kind", is_of_volumes ? "volumes" : "processes"},
                               {"owner", shard.owner ? Json(name_of(*shard.owner)) : Json()},
                               {"members", names_of(members)},
                               {"spares", names_of(store::spares(shard.config()))},
                               {"state", state}});
    rows.push_back({fmt::format("{}{}", number, is_of_volumes ? " (volumes)" : ""),
                    shard.owner ? name_of(*shard.owner) : "-",
                    members.empty() ? "-" : site::list_nodes(members), state});
  }
  options.json ? print_json(lists) : print_table(rows);
  return 0;
}

/// The node with the best log. If none has the shard, the running nodes take turns.
NodeId best_survivor(const Survey& survey, std::uint64_t number) {
  const auto& replicas = survey.shards[number].replicas;
  if (replicas.empty()) {
    return *std::next(survey.answered.begin(), static_cast<int>(number % survey.answered.size()));
  }
  return std::ranges::max_element(replicas, {},
                                  [](const auto& replica) {
                                    const store::ShardStatus& log = replica.second;
                                    return std::tuple(log.head_index() > 0 && !log.is_partial(),
                                                      log.head_ballot(), log.head_index());
                                  })
      ->first;
}

std::string describe_survivor(const Survey& survey, std::uint64_t number, NodeId node) {
  const auto& replicas = survey.shards[number].replicas;
  const bool is_of_volumes = survey.is_volume_shard(number);
  if (replicas.empty() || replicas.at(node).head_index() == 0) {
    return is_of_volumes ? "nothing: its servers' positions are lost"
                         : "nothing: its processes and journals are lost";
  }
  if (replicas.at(node).is_partial()) {
    return fmt::format("an unfinished copy on {}: {} may be lost altogether", name_of(node),
                       is_of_volumes ? "its servers' positions" : "processes and journals");
  }
  return fmt::format("{}, at entry {}", name_of(node), replicas.at(node).head_index());
}

void print_loss(const Survey& survey, const std::vector<std::uint64_t>& shards) {
  std::vector<Row> rows{{"SHARD", "GOES ON FROM", "COPIES GIVEN UP"}};
  for (const std::uint64_t number : shards) {
    const ShardView& shard = survey.shards[number];
    const NodeId best = best_survivor(survey, number);
    const auto others = coordinator::without(store::participants(shard.config()), best);
    rows.push_back({std::to_string(number), describe_survivor(survey, number, best),
                    others.empty() ? "any" : site::list_nodes(others)});
  }
  print_table(rows);
}

/// Those that were named, which must all lack a quorum, or else all that do.
Result<std::vector<std::uint64_t>> choose_shards(const Options& options, const Survey& earlier,
                                                 const Survey& survey) {
  const auto is_stuck = [&](std::uint64_t number) {
    return number < earlier.shards.size() && site::lacks_quorum(earlier.shards[number]) &&
           site::lacks_quorum(survey.shards[number]);
  };
  for (const std::uint64_t number : options.shards) {
    if (number >= survey.shards.size()) {
      return fail(EINVAL, "the site's shards are 0 to {}", survey.shards.size() - 1);
    }
    if (!is_stuck(number)) return fail(EBUSY, "shard {} has a quorum, so nothing is lost", number);
  }
  std::vector<std::uint64_t> shards;
  for (std::uint64_t number = 0; number < survey.shards.size(); ++number) {
    const bool is_meant = options.shards.empty() || std::ranges::count(options.shards, number) > 0;
    if (is_meant && is_stuck(number)) shards.push_back(number);
  }
  if (shards.empty()) return fail(EBUSY, "every shard has a quorum, so nothing is lost");
  return shards;
}

/// For a survivor that is empty. The site keeps its ID, which its servers' folders have.
store::SiteMark site_to_join(const site::Context& context, const Survey& survey) {
  if (!survey.marks.empty()) return survey.site;
  store::SiteMark site;
  site.set_id(site::remembered_id(context).value());
  site.set_is_sealed(site.id() != 0);
  return site;
}

Result<> order(Shards& nodes, const coordinator::NodeAdmin::Requests& requests) {
  for (const auto& [node, reply] : nodes.ask(requests)) {
    if (reply && reply->refusals().empty()) continue;
    return fail(EAGAIN, "{}: {}; see `perdure shard list` for what is left", name_of(node),
                reply ? reply->refusals(0) : reply.error().message);
  }
  return {};
}

Result<> await_owners(const site::Context& context, Shards& nodes,
                      const std::vector<std::uint64_t>& shards) {
  for (const Instant deadline = context.loop->now() + owner_patience;; context.run_for(50ms)) {
    Survey now = TRY(nodes.survey());
    now.shards.resize(std::max<std::size_t>(now.shards.size(), std::ranges::max(shards) + 1));
    const auto waits = std::ranges::find_if(shards, [&](auto n) { return !now.shards[n].owner; });
    if (waits == shards.end()) return {};
    if (context.loop->now() < deadline) continue;
    return fail(ETIMEDOUT, "shard {} still has no owner ({})", *waits,
                site::why_waiting(now.shards[*waits], now));
  }
}

Result<> carry_on(Shards& nodes, const Survey& survey, const store::SiteMark& site,
                  const std::vector<std::uint64_t>& shards) {
  coordinator::NodeAdmin::Requests requests;
  for (const std::uint64_t number : shards) {
    const NodeId best = best_survivor(survey, number);
    store::ShardConfig& config = *requests[best].add_accept_loss();
    config.set_shard(number);
    config.set_shard_count(survey.recorded_count);
    config.set_volume_shards(survey.volume_shards);
    config.set_version(1);
    config.add_members(best.value());
    if (!survey.marks.contains(best)) *requests[best].mutable_site() = site;
  }
  return order(nodes, requests);
}

Result<int> vouch(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  Shards nodes(context);
  const Survey earlier = TRY(nodes.survey());
  TRY(choose_shards(options, earlier, earlier));
  nodes.seek_missing(earlier);
  context.run_for(second_look);
  const Survey survey = TRY(nodes.survey());
  TRY(nodes.check_is_complete(survey));
  const std::vector<std::uint64_t> stuck = TRY(choose_shards(options, earlier, survey));

  std::vector<std::uint64_t> shards;
  coordinator::NodeAdmin::Requests requests;
  std::vector<Row> rows{{"SHARD", "DISKS TAKEN TO BE CURRENT"}};
  for (const std::uint64_t number : stuck) {
    const coordinator::Nodes members = site::members_to_vouch_for(survey.shards[number], survey);
    if (members.empty()) continue;
    shards.push_back(number);
    for (const NodeId node : members) requests[node].add_vouch(number);
    rows.push_back({std::to_string(number), site::list_nodes(members)});
  }
  if (shards.empty() || (!options.shards.empty() && shards != stuck)) {
    return fail(EAGAIN,
                "too few of shard {}'s replicas are running with their data, even with your word "
                "for them. Start more, or see `perdure shard accept-loss`",
                *std::ranges::mismatch(stuck, shards).in1);
  }
  print_table(rows);
  if (!options.yes) {
    std::fflush(stdout);
    return fail(
        ECANCELED,
        "nothing shows that these disks are current. If one is a copy or a snapshot, and the "
        "site ran on after it was made, confirmed work may be lost, and effects repeated. "
        "Otherwise nothing is.\nAdd --yes to go ahead.");
  }
  TRY(order(nodes, requests));
  TRY(await_owners(context, nodes, shards));
  fmt::print("\n{} of the {} shards that had no quorum run again.\n", shards.size(), stuck.size());
  return 0;
}

Result<int> accept_loss(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  Shards nodes(context);
  const auto look = [&]() -> Result<Survey> {
    Survey survey = TRY(nodes.survey());
    // An upgraded site that has lost all its volume shards looks like one that never had any.
    const auto is_unseen = [&](std::uint64_t number) { return number >= survey.shards.size(); };
    if (std::ranges::any_of(options.shards, is_unseen)) {
      survey.volume_shards = store::volume_shard_count(survey.recorded_count);
      survey.shards.resize(survey.recorded_count + survey.volume_shards);
    }
    return survey;
  };
  const Survey earlier = TRY(look());
  TRY(choose_shards(options, earlier, earlier));
  nodes.seek_missing(earlier);
  context.run_for(second_look);
  const Survey survey = TRY(look());
  TRY(nodes.check_is_complete(survey));
  const std::vector<std::uint64_t> shards = TRY(choose_shards(options, earlier, survey));
  print_loss(survey, shards);
  if (!options.yes) {
    std::fflush(stdout);
    return fail(
        ECANCELED,
        "the processes and journals of these {} shards may lose their latest steps, and the "
        "copies that are given up are erased if they return. Starting the missing nodes "
        "loses nothing.\nAdd --yes to go ahead.",
        shards.size());
  }

  TRY(carry_on(nodes, survey, site_to_join(context, survey), shards));
  TRY(await_owners(context, nodes, shards));
  fmt::print(
      "\nThese {} shards run again, each with one replica, until `perdure shard list` says ok. "
      "That needs most of etcd: if most of its members are lost too, stop and empty the rest, and "
      "start them all. A shard with one replica waits at each start for every node in site.toml, "
      "so take out those that are gone for good.\n",
      shards.size());
  if (std::ranges::max(shards) >= survey.recorded_count) {
    fmt::print(
        "A replicated server of these shards may lack confirmed writes, so it waits for `perdure "
        "server rebind`. `perdure status` lists them.\n");
  }
  if (!context.site.parts_of(site::Kind::gateway).empty()) {
    fmt::print(
        "See `perdure token list` for tokens that must be confirmed before they work again.\n");
  }
  std::fflush(stdout);
  Fleet fleet(TRY(open_site(options.location)));
  if (const Result<> freed = end_lost_lock_holders(fleet); !freed) {
    fmt::print(stderr,
               "perdure: {}. If a process was lost with a file lock, free that with `perdure kill "
               "NAME` once its server runs\n",
               freed.error().message);
  }
  return 0;
}

}  // namespace

void add_shard_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& group = add_group(
      app, {"shard", "List shards, and recover those that have no quorum", "perdure shard list"});

  CLI::App& lister =
      add_command(group,
                  {"list", "List each shard's owner and members, and what it waits for",
                   "perdure shard list --json"},
                  [options] { return list(*options); });
  lister.add_flag("--all", options->all, "Also list the volume shards that are ok");
  lister.add_flag("--json", options->json, "Print one JSON object");
  add_site_options(lister, options->location);

  CLI::App& voucher = add_command(
      group,
      {"vouch",
       "Declare that the disks of a shard's running members were not rolled back, so that a shard "
       "which cannot verify that can continue. Without --yes, only list such shards",
       "perdure shard vouch\nperdure shard vouch 3 17 --yes"},
      [options] { return vouch(*options); });
  voucher.add_option("shards", options->shards,
                     "Shard numbers. Default: every shard that would regain a quorum");
  voucher.add_flag("--yes", options->yes, "Go ahead");
  add_site_options(voucher, options->location);

  CLI::App& accepter = add_command(
      group,
      {"accept-loss",
       "Abandon the missing replicas of shards that have no quorum, and continue from the best "
       "remaining replica. This can lose data. Without --yes, only list what would be affected",
       "perdure shard accept-loss\nperdure shard accept-loss 3 17 --yes"},
      [options] { return accept_loss(*options); });
  accepter.add_option("shards", options->shards,
                      "Shard numbers. Default: every shard that has no quorum");
  accepter.add_flag("--yes", options->yes, "Go ahead");
  add_site_options(accepter, options->location);
}

}  // namespace perdure::cli
