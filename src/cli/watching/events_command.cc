#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/watching/duration_option.h"
#include "cli/watching/event_reader.h"
#include "node/watching/event_files.h"
#include "remote/json.h"
#include "remote/words.h"
#include "site/status/shard_health.h"

namespace perdure::cli {
namespace {

using remote::Json;

constexpr Duration follow_every = 250ms;
constexpr std::uint32_t usual_count = 100;

struct Options {
  site::Location location;
  std::vector<std::string> subjects;
  std::vector<std::string> kinds;
  std::optional<Duration> since;
  std::optional<std::uint32_t> count;
  bool follow = false;
  bool json = false;
};

Result<remote::EventQuery> query_for(const Options& options, Duration now) {
  remote::EventQuery query;
  for (const std::string& subject : options.subjects) query.add_subjects(subject);
  for (const std::string& typed : options.kinds) {
    const std::string pattern = CLI::detail::to_lower(typed);
    const auto matches = [&](const node::EventKind& kind) {
      return ::fnmatch(pattern.c_str(), kind.name, 0) == 0;
    };
    if (std::ranges::none_of(node::event_kinds(), matches)) {
      std::vector<std::string_view> names;
      for (const node::EventKind& kind : node::event_kinds()) names.emplace_back(kind.name);
      return fail(EINVAL, "'{}' is no kind of event; the kinds are {}", typed,
                  fmt::join(names, ", "));
    }
    query.add_kinds(pattern);
  }
  if (options.since) query.set_after_ns(std::max(now - *options.since, Duration{}).count());
  query.set_count(options.count.value_or(options.since ? 0 : usual_count));
  return query;
}

void print_events(const remote::Chronicle& chronicle, const Options& options) {
  if (options.json && !options.follow) {
    Json answer{{"events", Json::array()}, {"nodes_missing", Json::array()}};
    for (const remote::Event& event : chronicle.events) answer["events"] += json_of(event);
    for (const NodeId node : chronicle.silent) answer["nodes_missing"] += site::list_nodes({node});
    return print_json(answer);
  }
  for (const remote::Event& event : chronicle.events) {
    options.json ? print_json(json_of(event)) : fmt::print("{}\n", line_of(event));
  }
}

Result<int> events(const Options& options) {
  Fleet fleet(TRY(open_site_to_look(options.location)));
  const remote::EventQuery query = TRY(query_for(options, fleet.loop().wall_time()));
  EventReader reader(fleet, query);
  std::vector<NodeId> silent;
  for (;; fleet.context().run_for(follow_every)) {
    const remote::Chronicle chronicle = TRY(reader.next());
    if (!options.follow && chronicle.silent.size() == fleet.site().node_addresses().size()) {
      return fleet.not_running();
    }
    print_events(chronicle, options);
    if (std::fflush(stdout) != 0) return fail_errno("cannot write the events");
    if (std::exchange(silent, chronicle.silent) != chronicle.silent && !silent.empty()) {
      fmt::print(stderr, "perdure: no answer from {}, so their events are missing\n",
                 site::list_nodes(silent));
    }
    if (options.follow) continue;
    if (!options.count && !options.since && chronicle.events.size() == usual_count) {
      fmt::print(stderr, "These are the latest {}. For more, add -n 0, --since or --kind.\n",
                 usual_count);
    }
    return 0;
  }
}

}  // namespace

void add_events_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"events", "List events such as failovers, restores, parked processes and server restarts",
       "perdure events -f\nperdure events --since 10m 'plan-*' ledger-0\n"
       "perdure events --kind failover,parked --kind 'server-*' --json"},
      [options] { return events(*options); });
  add_site_options(command, options->location);
  command.add_option("subjects", options->subjects,
                     "Only the events of these processes, servers, nodes (node-N) or shards "
                     "(shard-N). Patterns are allowed");
  command
      .add_option("-k,--kind", options->kinds, "Only these kinds of event. Patterns are allowed")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("KIND");
  add_duration_option(command, "--since", options->since,
                      "Only events within this time before now, such as 90s, 10m, 2h or 1d");
  command.add_option(
      "-n,--count", options->count,
      "How many of the latest events to list, or 0 for all. Default: 100, or all with --since");
  command.add_flag("-f,--follow", options->follow, "Keep showing new events as they happen");
  command.add_flag("--json", options->json, "Print JSON. With -f, print one object per line");
}

}  // namespace perdure::cli
