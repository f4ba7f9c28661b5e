#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/fleets/progress.h"
#include "fleet/names.h"
#include "fleet/rollout.h"

namespace perdure::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  site::Location location;
  std::string name;
  std::uint32_t count = 0;
  std::uint64_t to = 0;
  bool json = false;
  bool yes = false;
  WaitOptions wait;
};

Json json_of(const fleet::Reply& shown) {
  const fleet::Report& report = shown.report();
  return {{"name", shown.fleet().name()},      {"revision", fleet::present(shown.fleet()).number()},
          {"state", state_of(shown)},          {"count", shown.fleet().plan().count()},
          {"up_to_date", report.current()},    {"outdated", report.outdated()},
          {"running", report.running()},       {"starting", report.starting()},
          {"restarting", report.restarting()}, {"paused", report.paused()},
          {"parked", report.parked()},         {"exited", report.exited()},
          {"stopping", report.stopping()},     {"jobs", report.jobs()},
          {"shards_missing", report.silent()}, {"remarks", remarks_on(shown)}};
}

void print_status(const std::vector<fleet::Reply>& fleets) {
  std::vector<Row> rows{{"NAME", "REVISION", "STATE", "COUNT", "UP-TO-DATE", "RUNNING", "OTHERS"}};
  for (const fleet::Reply& shown : fleets) {
    const Json all = json_of(shown);
    std::vector<std::string> others;
    for (const char* state : {"starting", "restarting", "paused", "parked", "exited", "stopping"}) {
      if (all[state] != 0) others.push_back(fmt::format("{} {}", all[state].dump(), state));
    }
    rows.push_back({shown.fleet().name(), all["revision"].dump(), state_of(shown),
                    all["count"].dump(), all["up_to_date"].dump(), all["running"].dump(),
                    others.empty() ? "-" : fmt::format("{}", fmt::join(others, ", "))});
  }
  print_table(rows);
  for (const fleet::Reply& shown : fleets) {
    for (const std::string& remark : remarks_on(shown))
      fmt::print("{}: {}\n", shown.fleet().name(), remark);
  }
}

Result<int> status(const Options& options) {
  HomeShard home(TRY(open_site_to_look(options.location)));
  const std::string& name = options.name;
  if (options.wait.waits) {
    const fleet::Fleet now = TRY(home.show_existing(name, false)).fleet();
    const Goal goal{now.is_removed() ? Goal::removal : Goal::rollout, fleet::present(now).number()};
    TRY(await_fleet(home, name, goal, options.wait));
    if (now.is_removed()) return 0;
  }
  std::vector<fleet::Reply> fleets;
  if (!name.empty()) fleets.push_back(TRY(home.show_existing(name, true)));
  for (const std::string& listed : name.empty() ? TRY(home.names()) : std::vector<std::string>()) {
    fleet::Reply shown = TRY(home.show(listed, true));
    if (shown.has_fleet()) fleets.push_back(std::move(shown));
  }
  if (options.json) {
    Json all = Json::array();
    for (const fleet::Reply& shown : fleets) all.push_back(json_of(shown));
    print_json({{"fleets", std::move(all)}});
  } else if (fleets.empty()) {
    fmt::print("There is no fleet. `perdure apply FILE` makes one.\n");
  } else {
    print_status(fleets);
  }
  return 0;
}

Result<int> history(const Options& options) {
  HomeShard home(TRY(open_site_to_look(options.location)));
  const fleet::Fleet kept = TRY(home.show_existing(options.name, false)).fleet();
  std::vector<Row> rows{{"REVISION", "STORED", "BY", "COUNT", "ROLLOUT", "CHANGES"}};
  Json all = Json::array();
  for (const fleet::Revision& revision : kept.revisions()) {
    const std::string time =
        fmt::format("{:%F %T}", fmt::gmtime(std::time_t{Duration(revision.wall_ns()) / 1s}));
    const std::string outcome =
        boost::to_lower_copy(fleet::Revision::Outcome_Name(revision.outcome()));
    std::vector<std::string> changes(revision.changes().begin(), revision.changes().end());
    all.push_back({{"revision", revision.number()},
                   {"time", time},
                   {"by", revision.author()},
                   {"count", revision.count()},
                   {"rollout", outcome},
                   {"program", revision.program()},
                   {"copy_of", revision.copy_of() == 0 ? Json() : Json(revision.copy_of())},
                   {"changes", changes}});
    if (revision.copy_of() != 0)
      changes.insert(changes.begin(), fmt::format("back to revision {}", revision.copy_of()));
    if (revision.number() == 1) changes = {"began with " + revision.program()};
    rows.push_back({std::to_string(revision.number()), time, revision.author(),
                    std::to_string(revision.count()), outcome,
                    changes.empty() ? "another try" : fmt::format("{}", fmt::join(changes, "; "))});
  }
  options.json ? print_json({{"revisions", std::move(all)}}) : print_table(rows);
  return 0;
}

fleet::Request request_about(const Options& options) {
  fleet::Request request;
  request.set_name(options.name);
  return request;
}

Result<int> scale(const Options& options) {
  HomeShard home(TRY(open_site(options.location)));
  fleet::Request request = request_about(options);
  request.set_scale(options.count);
  TRY(home.change(request));
  fmt::print("{}: scaling to {}\n", options.name, options.count);
  TRY(await_fleet(home, options.name, {Goal::count}, options.wait));
  return 0;
}

Result<int> undo(const Options& options) {
  HomeShard home(TRY(open_site(options.location)));
  fleet::Request request = request_about(options);
  request.set_undo(options.to);
  const fleet::Reply reply = TRY(home.change(request));
  const fleet::Fleet now = TRY(home.show(options.name, false)).fleet();
  const fleet::Revision* made = fleet::find_revision(now, reply.revision());
  fmt::print("{}: {} revision {}{}{}\n", options.name,
             reply.is_repeat() ? "no change from" : "stored", reply.revision(),
             made == nullptr ? "" : fmt::format(", a copy of {}", made->copy_of()),
             reply.is_repeat() ? "; that is an undo already, and --to goes to another" : "");
  TRY(await_fleet(home, options.name, {.revision = reply.revision()}, options.wait));
  return 0;
}

Result<int> remove(const Options& options) {
  HomeShard home(TRY(open_site(options.location)));
  const std::uint32_t count = TRY(home.show_existing(options.name, false)).fleet().plan().count();
  if (!options.yes) {
    return fail(EINVAL, "this would stop the {} processes of {} and drop its revisions; add --yes",
                count, options.name);
  }
  fleet::Request request = request_about(options);
  request.set_remove(true);
  TRY(home.change(request));
  fmt::print("{}: removing\n", options.name);
  TRY(await_fleet(home, options.name, {Goal::removal}, options.wait));
  return 0;
}

}  // namespace

void add_fleet_commands(CLI::App& app) {
  CLI::App& group = add_group(
      app,
      {"fleet", "Show, scale or roll back the fleets that `apply` makes", "perdure fleet status"});
  const auto options = std::make_shared<Options>();
  const auto add = [&](const Help& help, Result<int> (*action)(const Options&)) -> CLI::App& {
    CLI::App& command = add_command(group, help, [options, action] { return action(*options); });
    add_site_options(command, options->location);
    command.add_option("name", options->name, "The fleet")->required();
    return command;
  };

  CLI::App& showing =
      add({"status",
           "Show each fleet's state, and how many of its processes are running and up to date",
           "perdure fleet status\nperdure fleet status worker --wait"},
          status);
  showing.get_option("name")->required(false);
  add_wait_options(showing, options->wait);
  showing.get_option("--wait")->needs("name");
  showing.add_flag("--json", options->json, "Print JSON");

  CLI::App& scaling = add(
      {"scale", "Change a fleet's number of processes. Surplus ones stop at their upgrade points",
       "perdure fleet scale worker 200"},
      scale);
  scaling.add_option("count", options->count, "The new number of processes")
      ->check(CLI::Range(0U, fleet::count_max))
      ->required();
  add_wait_options(scaling, options->wait);

  add({"history", "List a fleet's stored revisions", "perdure fleet history worker"}, history)
      .add_flag("--json", options->json, "Print JSON");

  CLI::App& undoing =
      add({"undo", "Roll a fleet back to an earlier revision that the site has stored",
           "perdure fleet undo worker\nperdure fleet undo worker --to 3 --wait"},
          undo);
  undoing
      .add_option(
          "--to", options->to,
          "The revision's number. Default: the last earlier one that was rolled out completely "
          "and has not been undone")
      ->check(CLI::Range(1U, UINT32_MAX));
  add_wait_options(undoing, options->wait);

  CLI::App& removing =
      add({"rm", "Stop a fleet's processes at their upgrade points, and delete its revisions",
           "perdure fleet rm worker --yes"},
          remove);
  removing.add_flag("-y,--yes", options->yes, "Go ahead");
  add_wait_options(removing, options->wait);
}

}  // namespace perdure::cli
