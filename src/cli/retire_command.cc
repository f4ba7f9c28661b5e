// node retire.

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/maintenance/drain_check.h"
#include "cli/maintenance/moved_processes.h"
#include "cli/output.h"
#include "cli/replicated/salvage.h"
#include "cli/shards.h"
#include "coordinator/plan.h"
#include "coordinator/terrain.h"
#include "names/bindings.h"
#include "site/status/replicated_servers.h"
#include "site/status/shard_health.h"
#include "store/era.h"

namespace perdure::cli {
namespace {

using coordinator::Nodes;
using coordinator::ShardView;
using coordinator::StoredPlan;
using coordinator::Survey;
using coordinator::Terrain;

struct Options {
  site::Location location;
  std::string name;
  bool yes = false;
  bool undo = false;
  int timeout_s = 600;
};

/// Whether the shard would be left with one member fewer. Fails if it would be left without a
/// quorum.
Result<bool> check_move(const ShardView& shard, NodeId leaver, const Survey& survey,
                        const Terrain& terrain) {
  const std::uint64_t number = shard.config().shard();
  if (!shard.owner) {
    return fail(EAGAIN, "shard {} has no owner, so its members cannot change ({})", number,
                site::why_waiting(shard, survey));
  }
  const auto runs = [&](NodeId node) { return survey.answered.contains(node); };
  const Nodes others = coordinator::without(coordinator::members_of(shard.config()), leaver);
  const Nodes candidates = terrain.candidates(others);
  if (!candidates.empty() && std::ranges::none_of(candidates, runs)) {
    return fail(EAGAIN, "shard {} could move only to {}; start that first", number,
                site::list_nodes(candidates));
  }
  const std::size_t added = candidates.empty() ? 0 : 1;
  const std::size_t running = std::ranges::count_if(others, runs) + added;
  if (running < store::quorum_of(others.size() + added)) {
    return fail(EBUSY, "that would leave shard {} without a quorum: only {} of {} would be running",
                number, running, others.size() + added);
  }
  return candidates.empty();
}

Result<> check_retirement(const Options& options, NodeId leaver, const Survey& survey,
                          const Terrain& terrain) {
  if (terrain.members_possible() == 0) return fail(EBUSY, "{} is the last node", options.name);
  std::size_t shrinking = 0;
  for (std::size_t number = 0; number < survey.shards.size(); ++number) {
    const ShardView& shard = survey.shards[number];
    if (!shard.status.has_config()) {
      return fail(EAGAIN, "no running node holds shard {}, so it may be on {}", number,
                  options.name);
    }
    if (!store::takes_part(shard.config(), leaver)) continue;
    if (TRY(check_move(shard, leaver, survey, terrain))) ++shrinking;
  }
  if (shrinking == 0 || options.yes) return {};
  return fail(ECANCELED,
              "there is no spare {}, so {} shards would have one replica fewer, and survive less. "
              "Add a node to site.toml first, or --yes to go ahead.",
              terrain.domain_name(), shrinking);
}

/// A shard's members change without waiting for the copies of a server that an accepted loss has
/// stopped.
Result<> check_copies_are_spread(const Options& options, const site::Context& context,
                                 const Survey& survey) {
  const auto has_had_loss = [](const ShardView& shard) {
    return store::has_accepted_loss(shard.status.era());
  };
  if (std::ranges::none_of(survey.shards, has_had_loss)) return {};
  const auto control = context.control_store();
  const auto list = [&](auto done) { names::list_bindings(*control, std::move(done)); };
  std::map<VolumeId, std::string> waiting;
  for (const names::Entry& binding :
       TRY(ask_control_store<std::vector<names::Entry>>(context, list))) {
    if (const auto volume = VolumeId::parse(binding.volume())) waiting[*volume] = binding.name();
  }
  for (const auto& [name, server] : site::survey_servers(context)) {
    waiting[server.volume] = name;
    if (server.trouble.empty()) waiting.erase(server.volume);
  }
  for (const auto& [volume, name] : waiting) {
    if (!has_best_copy(context, volume, options.name)) continue;
    return fail(EBUSY,
                "{0} has the best copy that is left of {1}; first run `perdure server rebind {1}`, "
                "or retire that server",
                options.name, name);
  }
  return {};
}

Result<> await_departure(const Options& options, const site::Context& context, Shards& shards,
                         NodeId leaver, Instant deadline) {
  const auto needs_leaver = [&](const ShardView& shard) {
    return !shard.owner || shard.owner == leaver || store::has_role(shard.config(), leaver) ||
           shard.replicas.contains(leaver);
  };
  for (Progress progress;; context.run_for(200ms)) {
    const auto left = std::ranges::count_if(TRY(shards.survey()).shards, needs_leaver);
    if (left == 0) return {};
    if (context.loop->now() > deadline) {
      return fail(ETIMEDOUT,
                  "{} shards have yet to leave {}. They go on moving while a coordinator runs; see "
                  "`perdure shard list`",
                  left, options.name);
    }
    progress.show(fmt::format("{} shards have yet to leave {}", left, options.name));
  }
}

Result<> await_announcement(const site::Context& context, Shards& shards, control::Store& control,
                            store::Exclusions exclusions) {
  const Instant deadline = context.loop->now() + 30s;
  while (!TRY(shards.announce(exclusions, TRY(shards.survey()), control))) {
    if (context.loop->now() > deadline)
      return fail(ETIMEDOUT, "the nodes have yet to note it; repeat this command");
    context.run_for(20ms);
  }
  return {};
}

/// False if the plan changed meanwhile.
Result<bool> try_to_record(const Options& options, const site::Context& context, Shards& shards,
                           NodeId leaver) {
  const auto control = context.control_store();
  StoredPlan stored = TRY(await_plan(context, *control));
  const Survey survey = TRY(shards.survey());
  stored.catch_up(survey.exclusions);
  std::set<NodeId> retired = stored.retired();
  if (options.undo) {
    retired.erase(leaver);
  } else if (retired.insert(leaver).second) {
    TRY(site::check_nodes_are_listed(survey, context.site));
    TRY(check_retirement(options, leaver, survey, Terrain(context.site.node_places(), retired)));
    if (!options.yes) TRY(check_heirs_match({leaver}, context));
    std::set<NodeId> leavers = stored.drained();
    leavers.insert(leaver);
    if (!options.yes && survey.answered.contains(leaver))
      TRY(check_heirs_have_room(leavers, survey));
  }
  stored.set_retired(retired);
  const auto write = [&](auto done) { coordinator::write_plan(*control, stored, std::move(done)); };
  if (!TRY(ask_control_store<bool>(context, write))) return false;
  TRY(await_announcement(context, shards, *control, stored.exclusions()));
  return true;
}

Result<int> retire(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  const site::Part* part = context.site.find(options.name);
  if (part == nullptr || part->kind != site::Kind::node) {
    return fail(ENOENT, "the site has no node '{}'; `perdure status` lists them", options.name);
  }
  const NodeId leaver{part->number};
  Shards shards(context);
  const auto record = [&]() -> Result<> {
    while (!TRY(try_to_record(options, context, shards, leaver))) context.run_for(200ms);
    return {};
  };
  if (options.undo) {
    TRY(record());
    fmt::print("{} may hold replicas again.\n", options.name);
    return 0;
  }

  const Survey before = TRY(shards.survey());
  TRY(check_copies_are_spread(options, context, before));
  // The processes of a node that is down have moved already.
  std::optional<MovedProcesses> processes;
  if (before.answered.contains(leaver)) {
    processes.emplace(context, std::set{leaver}, before).excuse_waits_for_servers();
  }
  TRY(record());
  const Instant deadline = context.loop->now() + std::chrono::seconds(options.timeout_s);
  TRY(await_departure(options, context, shards, leaver, deadline));
  if (processes) {
    TRY(processes->await_resumes(TRY(shards.survey()), deadline,
                                 fmt::format("node retire {} --undo", options.name)));
  }
  TRY(check_copies_are_spread(options, context, TRY(shards.survey())));
  fmt::print(
      "{0} holds nothing now. Stop it with `perdure down --only {0}`, and take it out of "
      "site.toml.\n",
      options.name);
  const auto is_later_here = [&](const site::Part& node) {
    return node.machine == part->machine && node.address.port > part->address.port;
  };
  if (std::ranges::any_of(context.site.parts_of(site::Kind::node), is_later_here)) {
    fmt::print("That moves the ports of other nodes on {}, so then run `perdure up` there.\n",
               part->machine->name);
  }
  return 0;
}

}  // namespace

void add_retire_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      *app.get_subcommand("node"),
      {"retire", "Move a node's processes and replicas to the others, so that it can be removed",
       "perdure node retire node-3"},
      [options] { return retire(*options); });
  command.add_option("node", options->name, "The node's name")->required();
  command.add_flag("--yes", options->yes,
                   "Go ahead even if shards would be left with fewer replicas, or the other nodes "
                   "have different CPUs or too little memory");
  command.add_flag("--undo", options->undo, "Let the node hold replicas again");
  command
      .add_option("--timeout", options->timeout_s,
                  "Stop waiting after this many seconds. Default: 600")
      ->type_name("SECONDS");
  add_site_options(command, options->location);
}

}  // namespace perdure::cli
