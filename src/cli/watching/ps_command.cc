#include <fmt/ranges.h>
#include <fnmatch.h>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/watching/duration_option.h"
#include "cli/watching/stuck.h"
#include "health/examiner.h"
#include "remote/json.h"
#include "remote/words.h"

namespace perdure::cli {
namespace {

using remote::Json;
using remote::ProcessInfo;

struct Options {
  site::Location location;
  std::vector<std::string> patterns;
  bool json = false;
  bool stuck = false;
  std::optional<Duration> after;
};

std::string note_of(const ProcessInfo& process) {
  if (process.has_stuck() && process.state() == ProcessInfo::running) {
    return "stuck: " + process.stuck().why();
  }
  return remote::as_one_line(
      process.waiting_for().empty() ? process.reason() : "waiting for " + process.waiting_for());
}

std::string notes_of(const ProcessInfo& process) {
  std::vector<std::string> notes{note_of(process), process.publish_error()};
  if (!process.published().empty()) notes.push_back("published at " + process.published());
  std::erase(notes, "");
  return fmt::format("{}", fmt::join(notes, "; "));
}

void print_all(const std::vector<ProcessInfo>& processes) {
  std::vector<Row> rows{{"NAME", "STATE", "NODE", "PID", "RESUMES", "CHECKPOINT", "NOTE"}};
  for (const ProcessInfo& process : processes) {
    const bool has_checkpoint =
        process.has_checkpoint_age_ns() && process.state() != ProcessInfo::exited;
    rows.push_back({process.name(), state_of(process), node_of(process),
                    process.pid() == 0 ? "-" : std::to_string(process.pid()),
                    std::to_string(process.resumes()),
                    has_checkpoint ? fmt::format("{:.1f} s ago", remote::rounded_seconds(
                                                                     process.checkpoint_age_ns()))
                                   : "-",
                    notes_of(process)});
  }
  print_table(rows);
}

void print_stuck(const std::vector<ProcessInfo>& processes) {
  std::vector<Row> rows{{"NAME", "STATE", "NODE", "FOR", "WHY"}};
  for (const ProcessInfo& process : processes) {
    const remote::Stuck& stuck = process.stuck();
    rows.push_back({process.name(), state_of(process), node_of(process),
                    stuck.has_for_ns() ? remote::in_words(Duration(stuck.for_ns())) : "-",
                    stuck.why()});
  }
  print_table(rows);
}

/// Adds what the owners could not say. Returns the shards whose processes nobody can name.
std::vector<std::uint64_t> complete_stuck(Fleet& fleet, remote::Census& census,
                                          const std::string& pattern) {
  name_lock_holders(fleet, census.processes);
  Ownerless ownerless = find_ownerless(fleet, census.missing, pattern);
  for (ProcessInfo& process : ownerless.processes) {
    if (process.state() != ProcessInfo::paused) census.processes.push_back(std::move(process));
  }
  census.sort_by_name();
  std::vector<std::uint64_t> unknown;
  unknown.reserve(ownerless.unknown.size());
  for (const ShardId shard : ownerless.unknown) unknown.push_back(shard.value());
  return unknown;
}

/// Adds those that only a proxy knows to be stuck.
void add_held_up(Fleet& fleet, const health::Examiner::Findings& found, const std::string& pattern,
                 Duration after, std::vector<ProcessInfo>& processes) {
  if (found.held_up.empty()) return;
  std::set<std::string> listed;
  for (const ProcessInfo& process : processes) listed.insert(process.name());
  for (ProcessInfo& process : fleet.survey(pattern).processes) {
    if (listed.contains(process.name()) || process.has_stuck()) continue;
    found.mark(process);
    if (process.has_stuck() && Duration(process.stuck().for_ns()) >= after) {
      processes.push_back(std::move(process));
    }
  }
}

Result<int> ps(const Options& options) {
  Fleet fleet(TRY(open_site_to_look(options.location)));
  remote::Request::Survey survey;
  survey.set_pattern(options.patterns.size() == 1 ? options.patterns.front() : "*");
  survey.set_only_stuck(options.stuck);
  if (options.after) survey.set_stuck_after_ns(options.after->count());
  remote::Census census = fleet.survey(survey);
  if (census.is_stopped) return fleet.not_running();
  if (census.has_wrong_key) return fail(EACCES, "{}", census.trouble);
  if (census.is_too_long) return fail(EMSGSIZE, "{}", census.trouble);
  const auto found =
      options.stuck ? health::examine(fleet.context()) : health::Examiner::Findings{};
  const health::Problems& problems = found.problems;
  add_held_up(fleet, found, survey.pattern(), options.after.value_or(0s), census.processes);
  const std::vector<std::uint64_t> unknown = options.stuck
                                                 ? complete_stuck(fleet, census, survey.pattern())
                                                 : std::vector<std::uint64_t>{};
  if (options.patterns.size() > 1) {
    std::erase_if(census.processes, [&](const ProcessInfo& process) {
      return std::ranges::none_of(options.patterns, [&](const std::string& pattern) {
        return ::fnmatch(pattern.c_str(), process.name().c_str(), 0) == 0;
      });
    });
  }

  if (options.json) {
    Json answer{{"processes", Json::array()}, {"shards_missing", census.shards_missing}};
    for (const ProcessInfo& process : census.processes) answer["processes"] += json_of(process);
    if (options.stuck) {
      answer["shards_unknown"] = unknown;
      answer["problems"] = health::json_of(problems);
    }
    print_json(answer);
  } else if (!options.stuck) {
    print_all(census.processes);
  } else if (!census.processes.empty()) {
    print_stuck(census.processes);
  } else if (unknown.empty()) {
    fmt::print(stderr, "{}\n",
               problems.empty() ? "Nothing is stuck."
                                : "No process waits for long now, but the site is not healthy.");
  }
  std::fflush(stdout);
  if (!options.json) fmt::print(stderr, "{}", health::text_of(problems));
  if (!unknown.empty()) {
    fmt::print(stderr,
               "perdure: no replica of shard {} answers, so any processes there are stuck, and "
               "cannot be named; `perdure status` shows which nodes are down\n",
               fmt::join(unknown, ", "));
  } else if (census.shards_missing > 0 && !options.stuck && census.unlisted) {
    fmt::print(stderr,
               "perdure: the processes of {} of {} shards are not listed, since no node that was "
               "asked owns them ({})\n",
               census.shards_missing, fleet.shard_count(), census.trouble);
  } else if (census.shards_missing > 0 && !options.stuck) {
    fmt::print(stderr,
               "perdure: {} of {} shards have no owner just now, so their processes are not listed "
               "({}); `perdure ps --stuck` lists those\n",
               census.shards_missing, fleet.client().shard_count(), census.trouble);
  }
  return 0;
}

}  // namespace

void add_ps_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(app,
                                  {"ps", "List processes, or those that are stuck and why",
                                   "perdure ps\nperdure ps --json 'plan-*'\nperdure ps --stuck"},
                                  [options] { return ps(*options); });
  add_site_options(command, options->location);
  command.add_option("names", options->patterns, "List only these processes. Patterns are allowed");
  command.add_flag("--stuck", options->stuck,
                   "List only processes that are making no progress, each with the cause");
  add_duration_option(command, "--after", options->after,
                      "Count a process as stuck once it has waited this long. Default: 5s");
  command.add_flag("--json", options->json, "Print JSON");
}

}  // namespace perdure::cli
