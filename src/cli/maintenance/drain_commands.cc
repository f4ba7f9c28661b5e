// drain and undrain.

#include <fmt/format.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/maintenance/drain_check.h"
#include "cli/maintenance/moved_processes.h"
#include "cli/output.h"
#include "cli/shards.h"
#include "site/status/replicated_servers.h"
#include "site/status/shard_health.h"
#include "store/log/config.h"

namespace perdure::cli {
namespace {

using coordinator::ShardView;
using coordinator::StoredPlan;
using coordinator::Survey;

constexpr Duration look_every = 100ms;
/// For replicas that are catching up, and for nodes that are recovering.
constexpr Duration grace = 30s;
constexpr Duration start_patience = 5s;

struct Options {
  site::Location location;
  std::vector<std::string> names;
  int timeout_s = 600;
  bool yes = false;
};

Result<std::set<NodeId>> find_nodes(const site::Site& site, const std::vector<std::string>& names) {
  const std::vector<site::Part> parts = site.parts_of(site::Kind::node);
  std::set<NodeId> nodes;
  for (const std::string& name : names) {
    bool is_known = false;
    for (const site::Part& node : parts) {
      if (name != node.name && name != node.machine->name && name != node.machine->rack) continue;
      nodes.emplace(node.number);
      is_known = true;
    }
    if (is_known) continue;
    return fail(ENOENT,
                "'{}' is no node, and no machine or rack that has one; `perdure status` lists them",
                name);
  }
  return nodes;
}

std::set<std::string> find_racks(const site::Site& site, const std::vector<std::string>& names) {
  std::set<std::string> racks;
  for (const site::Machine& machine : site.machines) {
    if (std::ranges::count(names, machine.rack) > 0) racks.insert(machine.rack);
  }
  return racks;
}

/// The control store holds the list of drained nodes, and coordinators keep every node told of it.
/// A command tells them too, so that it needs no coordinator.
class Drainer {
 public:
  Drainer(const site::Context& context, std::set<NodeId> nodes, Duration timeout)
      : context_(context),
        control_(context.control_store()),
        shards_(context),
        nodes_(std::move(nodes)),
        deadline_(context.loop->now() + timeout) {}

  /// Gives how many shards moved.
  Result<std::size_t> drain(std::set<std::string> racks, bool is_forced) {
    racks_ = std::move(racks);
    is_forced_ = is_forced;
    const Survey before = TRY(shards_.survey());
    const std::size_t owned = count_owned(before);
    MovedProcesses processes(context_, nodes_, before);
    TRY(record(true));
    TRY(await_departure(owned));
    TRY(processes.await_resumes(TRY(shards_.survey()), deadline_, "undrain"));
    return owned;
  }

  /// Waits for nodes that have only just been started, and gives those that still do not answer.
  Result<store::Nodes> undrain() {
    TRY(record(false));
    for (;; context_.run_for(look_every)) {
      const Survey survey = TRY(shards_.survey());
      if (!TRY(shards_.announce(exclusions_, survey, *control_))) {
        if (context_.loop->now() < deadline_ + grace) continue;
        return fail(ETIMEDOUT, "the nodes have yet to note it; repeat this command");
      }
      store::Nodes silent;
      std::ranges::set_intersection(nodes_, survey.silent, std::back_inserter(silent));
      if (silent.empty() || context_.loop->now() > deadline_) return silent;
      progress_.show("waiting for " + site::list_nodes({silent.front()}));
    }
  }

 private:
  [[nodiscard]] std::size_t count_owned(const Survey& survey) const {
    return std::ranges::count_if(survey.shards, [&](const ShardView& shard) {
      return shard.owner && nodes_.contains(*shard.owner);
    });
  }

  Result<> record(bool are_drained) {
    const Instant patience = std::min(deadline_, context_.loop->now() + grace);
    for (;; context_.run_for(look_every)) {
      Result<> recorded = try_to_record(are_drained);
      if (recorded || recorded.error().code != EAGAIN || context_.loop->now() > patience) {
        return recorded;
      }
      progress_.show("waiting for replicas to catch up");
    }
  }

  /// The write fails if the list has changed since it was read, so two drains cannot both pass.
  Result<> try_to_record(bool are_drained) {
    StoredPlan stored = TRY(await_plan(context_, *control_));
    const Survey survey = TRY(shards_.survey());
    const store::Exclusions found = stored.exclusions();
    stored.catch_up(survey.exclusions);
    Drain drain{.added = nodes_, .all = stored.drained(), .racks = racks_, .is_forced = is_forced_};
    store::Quarantine quarantined = stored.quarantined();
    for (const NodeId node : nodes_) {
      if (are_drained) {
        drain.all.insert(node);
      } else {
        drain.all.erase(node);
        quarantined.erase(node);
      }
    }
    // A repeat is checked too, since the machines are stopped next.
    if (are_drained) {
      TRY(site::check_nodes_are_listed(survey, context_.site));
      TRY(check_shards_outlast(drain, survey));
      TRY(check_etcd_outlasts(drain, context_));
      if (!is_forced_) TRY(check_heirs_match(nodes_, context_));
      if (!is_forced_) TRY(check_heirs_have_room(drain.all, survey));
    }
    stored.set_drained(drain.all);
    stored.set_quarantined(quarantined);
    exclusions_ = stored.exclusions();
    if (exclusions_ == found) return {};
    const auto write = [&](auto done) { write_plan(*control_, stored, std::move(done)); };
    if (TRY(ask_control_store<bool>(context_, write))) return {};
    return fail(EAGAIN, "the plan of the shards keeps changing; repeat this command");
  }

  Result<> await_departure(std::size_t owned) {
    const auto is_vacant = [&](const ShardView& shard) {
      return !shard.owner && std::ranges::any_of(shard.replicas, [&](const auto& replica) {
        return nodes_.contains(replica.first);
      });
    };
    for (Instant last_busy = context_.loop->now();; context_.run_for(look_every)) {
      const Survey survey = TRY(shards_.survey());
      const bool is_known = TRY(shards_.announce(exclusions_, survey, *control_));
      if (!std::ranges::includes(exclusions_.drained, nodes_)) {
        return fail(ECANCELED, "another command has undrained it meanwhile");
      }
      const std::size_t left =
          count_owned(survey) + std::ranges::count_if(survey.shards, is_vacant);
      const Instant now = context_.loop->now();
      if (left > 0 || !is_known) last_busy = now;
      if (last_busy != now &&
          (!survey.recovering || now > std::min(deadline_, last_busy + grace))) {
        return {};
      }
      if (now > deadline_) {
        return fail(ETIMEDOUT,
                    "{} shards have yet to move, and go on doing so; see `perdure shard list`, or "
                    "call it off with `perdure undrain`",
                    left);
      }
      progress_.show(left == 0 ? "the processes are resuming"
                               : fmt::format("{} of {} shards have moved",
                                             owned - std::min(left, owned), owned));
    }
  }

  const site::Context& context_;
  std::unique_ptr<control::Store> control_;
  Shards shards_;
  std::set<NodeId> nodes_;
  std::set<std::string> racks_;
  Instant deadline_;
  bool is_forced_ = false;
  /// What the control store last said.
  store::Exclusions exclusions_;
  Progress progress_;
};

void mention_servers(const std::vector<site::Part>& parts, const site::Context& context) {
  constexpr std::size_t named_max = 8;
  const site::ReplicatedServers replicated = site::survey_servers(context);
  std::vector<std::string> servers;
  for (const site::Part& part : parts) {
    if (is_server(part.kind) && !replicated.contains(part.name)) servers.push_back(part.name);
  }
  if (servers.empty()) return;
  if (const std::size_t count = servers.size(); count > named_max) {
    servers.resize(named_max);
    servers.back() += fmt::format(" and {} more", count - named_max);
  }
  fmt::print(
      "Pinned servers stay with their data, and calls to them wait while they are stopped: {}.\n",
      fmt::join(servers, ", "));
}

Result<int> drain(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  const std::set<NodeId> nodes = TRY(find_nodes(context.site, options.names));
  const std::set<std::string> racks = find_racks(context.site, options.names);
  const std::size_t moved = TRY(
      Drainer(context, nodes, std::chrono::seconds(options.timeout_s)).drain(racks, options.yes));
  fmt::print("Drained {}: {} shards moved. No process runs there until `perdure undrain`.\n",
             fmt::join(options.names, ", "), moved);
  mention_servers(parts_beside(nodes, racks, context.site), context);
  return 0;
}

Result<int> undrain(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  const store::Nodes silent =
      TRY(Drainer(context, TRY(find_nodes(context.site, options.names)), start_patience).undrain());
  if (!silent.empty()) {
    fmt::print(stderr, "perdure: there is no answer yet from {}\n", site::list_nodes(silent));
  }
  fmt::print("Undrained {}. Processes begin to move back once the site has been calm for {} s.\n",
             fmt::join(options.names, ", "), context.site.patience.calm / 1s);
  return 0;
}

CLI::App& add(CLI::App& app, const Help& help, const std::shared_ptr<Options>& options,
              Result<int> (*action)(const Options&)) {
  CLI::App& command = add_command(app, help, [options, action] { return action(*options); });
  command.add_option("node-or-rack", options->names, "A node, a machine or a rack")->required();
  add_site_options(command, options->location);
  return command;
}

}  // namespace

void add_drain_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& drainer =
      add(app,
          {"drain",
           "Move the processes off a node or rack and keep them off, so that it can be stopped",
           "perdure drain rack-2"},
          options, drain);
  drainer.add_flag(
      "--yes", options->yes,
      "Go ahead even if shards would be left with only two replicas, the other nodes have "
      "different CPUs or too little memory, or one rack has most of etcd's members");
  drainer
      .add_option("--timeout", options->timeout_s,
                  "Stop waiting after this many seconds. Default: 600")
      ->check(CLI::PositiveNumber)
      ->type_name("SECONDS");
  add(app,
      {"undrain", "Let a drained or quarantined node or rack run processes again",
       "perdure undrain rack-2"},
      options, undrain);
}

}  // namespace perdure::cli
