#include <fmt/ranges.h>

#include "base/lock_ranges.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/watching/duration_option.h"
#include "cli/watching/findings.h"
#include "remote/json.h"
#include "remote/words.h"

namespace perdure::cli {
namespace {

using remote::as_one_line;
using remote::Inspection;
using remote::Json;
using remote::ProcessInfo;
using remote::rounded_seconds;

struct Options {
  site::Location location;
  std::string name;
  std::optional<Duration> after;
  bool json = false;
};

Json path_of(const Inspection& inspection, const std::string& server, std::uint64_t object) {
  for (const Inspection::Handle& handle : inspection.handles()) {
    if (handle.server() == server && handle.object() == object && !handle.path().empty()) {
      return handle.path();
    }
  }
  return {};
}

void add_holdings(const Findings& findings, Json& report) {
  for (const auto& [server, holdings] : findings.holdings) {
    if (!holdings) {
      report["gaps"] += fmt::format("its leases and locks on {} are not known: {}", server,
                                    holdings.error().message);
      continue;
    }
    if (holdings->is_partial()) report["gaps"] += "it has more leases or locks on " + server;
    for (const auto& lease : holdings->leases()) {
      const auto if_it_lapses = [&](std::int64_t ns) {
        return lease.term_ns() == 0 ? Json() : Json(rounded_seconds(ns));
      };
      report["leases"] += {{"server", server},
                           {"name", lease.handle() == 0 ? "(its file locks)" : lease.name()},
                           {"token", lease.token()},
                           {"term_s", if_it_lapses(lease.term_ns())},
                           {"left_s", if_it_lapses(std::max<std::int64_t>(lease.left_ns(), 0))}};
    }
    for (const auto& lock : holdings->locks()) {
      report["locks"] += {{"server", server},
                          {"object", lock.object()},
                          {"kind", lock.whole_file() ? "flock" : "fcntl"},
                          {"mode", lock.exclusive() ? "exclusive" : "shared"},
                          {"start", lock.start()},
                          {"end", lock.end() == LockRange::no_end ? Json() : Json(lock.end())},
                          {"lapsed", lock.lapsed()},
                          {"path", path_of(findings.reply.inspection(), server, lock.object())}};
    }
  }
}

/// In the order in which they are printed.
constexpr std::array tables{"threads", "calls", "servers", "handles",
                            "leases",  "locks", "journals"};

Json report_of(const Findings& findings) {
  Json report = remote::json_of_inspection(findings.reply);
  add_holdings(findings, report);
  for (const remote::Event& event : findings.events) report["events"] += json_of(event);
  return report;
}

std::string cell_of(const std::string& key, const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (key.ends_with("_s"))
    return remote::in_words(std::chrono::round<Duration>(value.get<double>() * 1.0s));
  return value.is_string() ? as_one_line(value.get<std::string>()) : value.dump();
}

/// A column for each key of the objects.
void print_list(std::string title, const Json& list) {
  if (list.empty()) return;
  title[0] = static_cast<char>(std::toupper(title[0]));
  fmt::print("\n{}:\n", title);
  std::vector<Row> rows{{""}};
  for (const auto& column : list.front().items()) {
    std::string heading = column.key();
    if (heading.ends_with("_s")) heading.resize(heading.size() - 2);
    for (char& letter : heading)
      letter = letter == '_' ? ' ' : static_cast<char>(std::toupper(letter));
    rows.front().push_back(heading);
  }
  for (const Json& item : list) {
    Row& row = rows.emplace_back(1);
    for (const auto& cell : item.items()) row.push_back(cell_of(cell.key(), cell.value()));
  }
  print_table(rows);
}

std::string verdict_on(const ProcessInfo& process) {
  const remote::Stuck& stuck = process.stuck();
  if (process.has_stuck()) {
    return fmt::format(
        "{} is stuck{}: {}", process.name(),
        stuck.has_for_ns() ? " for " + remote::in_words(Duration(stuck.for_ns())) : "",
        as_one_line(stuck.why()));
  }
  std::string doing = process.state() == ProcessInfo::exited
                          ? fmt::format("has exited with status {}", process.exit_status())
                          : "is " + state_of(process);
  if (!process.waiting_for().empty()) doing += ", and waits for " + process.waiting_for();
  if (!process.reason().empty()) doing += ": " + process.reason();
  return as_one_line(fmt::format("{} {}", process.name(), doing));
}

void print_report(const Findings& findings, const Json& report) {
  const ProcessInfo& process = findings.reply.process();
  fmt::print("{}\n\n", verdict_on(process));
  std::vector<Row> facts{{"State:", state_of(process)}};
  if (findings.reply.has_inspection()) {
    const auto& arguments = findings.reply.inspection().spec().arguments();
    facts.push_back({"Command:", as_one_line(fmt::format("{}", fmt::join(arguments, " ")))});
  }
  facts.push_back(
      {"Place:", fmt::format("shard {}{}{}", process.shard(),
                             process.node() == remote::no_node ? "" : " on " + node_of(process),
                             process.pid() == 0 ? "" : fmt::format(", pid {}", process.pid()))});
  facts.push_back({"Resumes:", std::to_string(process.resumes())});
  facts.push_back({"Checkpoints:",
                   std::to_string(process.checkpoints()) +
                       (process.has_checkpoint_age_ns()
                            ? fmt::format(", the last {} ago",
                                          remote::in_words(Duration(process.checkpoint_age_ns())))
                            : "")});
  print_table(facts);
  for (const char* list : tables) print_list(list, report[list]);
  for (const auto& [title, list] :
       {std::pair("Reports", "reports"), std::pair("Not shown", "gaps")}) {
    if (!report[list].empty()) fmt::print("\n{}:\n", title);
    for (const Json& text : report[list])
      fmt::print("  {}\n", as_one_line(text.get<std::string>()));
  }
  if (!findings.events.empty()) fmt::print("\nRecent events:\n");
  for (const remote::Event& event : findings.events) fmt::print("  {}\n", line_of(event));
}

Result<int> inspect(const Options& options) {
  Fleet fleet(TRY(open_site_to_look(options.location)));
  const Findings findings = TRY(look_into(fleet, options.name, options.after));
  const Json report = report_of(findings);
  options.json ? print_json(report) : print_report(findings, report);
  return 0;
}

}  // namespace

void add_inspect_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"inspect", "Show a process's calls, handles, leases and events, and why it is stuck",
       "perdure inspect plan-7"},
      [options] { return inspect(*options); });
  add_site_options(command, options->location);
  command.add_option("name", options->name, "The process")->required();
  add_duration_option(command, "--after", options->after,
                      "Count a process as stuck once it has waited this long. Default: 5s");
  command.add_flag("--json", options->json, "Print JSON");
}

}  // namespace perdure::cli
