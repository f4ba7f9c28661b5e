// kill, rm, restart, pause and checkpoint: the commands that act on processes.
#include <algorithm>
#include <csignal>
#include <cstring>
#include <map>

#include "cli/commands.h"
#include "cli/processes/lost_takers.h"
#include "cli/processes/selection.h"

namespace perdure::cli {
namespace {

using remote::Request;

struct Options {
  Selection selection;
  bool yes = false;
  bool purge = false;
  bool only_failed = false;
  bool drops_leftovers = false;
  std::string signal = "KILL";
};

Result<int> parse_signal(const std::string& text) {
  const char* name = text.c_str() + (::strncasecmp(text.c_str(), "SIG", 3) == 0 ? 3 : 0);
  for (int number = 1; number <= SIGRTMAX; ++number) {
    const char* known = ::sigabbrev_np(number);
    if (text == std::to_string(number) || (known != nullptr && ::strcasecmp(name, known) == 0))
      return number;
  }
  return fail(EINVAL, "'{}' is not a signal; `kill -l` lists them", text);
}

Result<int> kill(Options options) {
  // The option parser takes the -9 of `kill -9 NAME` for a name.
  std::vector<std::string>& patterns = options.selection.patterns;
  const auto is_option = [](const std::string& word) { return word.starts_with('-'); };
  if (const auto word = std::ranges::find_if(patterns, is_option); word != patterns.end()) {
    options.signal = word->substr(1);
    patterns.erase(word);
  }
  if (patterns.empty() || std::ranges::any_of(patterns, is_option)) {
    return fail(EINVAL, "write `perdure kill [--signal SIGNAL] NAME...`");
  }
  const int signal = TRY(parse_signal(options.signal));
  Fleet fleet(TRY(open_site(options.selection.location)));
  const std::vector<std::string> names = TRY(fleet.expand(options.selection.patterns));
  TRY(check_consent(options.yes, signal == SIGKILL ? "kill" : "signal", names));
  const int status = ask_each(fleet, names, [&](Request& request) {
    if (signal == SIGKILL) return request.set_command(Request::KILL);
    request.set_signal(signal);
  });
  if (status != 0 && signal == SIGKILL && names.size() == 1)
    TRY(end_lost_takers(fleet, names.front()));
  return status;
}

Result<int> remove(const Options& options) {
  Fleet fleet(TRY(open_site(options.selection.location)));
  const std::vector<std::string> names =
      TRY(fleet.expand(options.selection.patterns, options.purge));
  TRY(check_consent(options.yes, options.purge ? "remove, with their journals," : "remove", names));
  return ask_each(fleet, names, [&](Request& request) {
    request.set_command(options.purge ? Request::PURGE : Request::REMOVE);
  });
}

Result<int> restart(const Options& options) {
  Fleet fleet(TRY(open_site(options.selection.location)));
  std::vector<std::string> names = TRY(fleet.expand(options.selection.patterns));
  int status = 0;
  std::map<std::string, std::string> judged_runs;
  // One that is asked for by its name is refused aloud, if it has not ended.
  if (options.only_failed || names != options.selection.patterns) {
    status = ask_each(
        fleet, std::exchange(names, {}), [](Request& each) { each.set_command(Request::DESCRIBE); },
        [&](const remote::ProcessInfo& process) {
          if (process.state() != remote::ProcessInfo::exited) return;
          if (options.only_failed && process.exit_status() == 0) return;
          names.push_back(process.name());
          judged_runs[process.name()] = process.id();
        });
  }
  if (!names.empty()) TRY(check_consent(options.yes, "restart", names));
  std::size_t count = 0;
  status |= ask_each(
      fleet, names,
      [&](Request& each) {
        each.set_restart(ProcessId::random().bytes());
        each.set_judged_run(judged_runs[each.name()]);
        each.set_may_drop_leftovers(options.drops_leftovers);
      },
      [&](const remote::ProcessInfo& process) { count += process.name().empty() ? 0 : 1; });
  fmt::print("Restarted {} process{}.\n", count, count == 1 ? "" : "es");
  return status;
}

void add_plain_command(CLI::App& app, const Help& help, Request::Command command) {
  const auto selection = std::make_shared<Selection>();
  const auto action = [selection, command]() -> Result<int> {
    Fleet fleet(TRY(open_site(selection->location)));
    return steer_each(fleet, TRY(fleet.expand(selection->patterns)), command);
  };
  add_selection(add_command(app, help, action), *selection);
}

}  // namespace

void add_steering_commands(CLI::App& app) {
  add_plain_command(
      app,
      {"pause", "Stop processes at a fresh checkpoint, until `resume`", "perdure pause 'plan-*'"},
      Request::PAUSE);
  add_plain_command(app, {"checkpoint", "Checkpoint processes now", "perdure checkpoint plan-7"},
                    Request::CHECKPOINT);

  const auto options = std::make_shared<Options>();
  CLI::App& killer = add_command(app,
                                 {"kill", "End processes permanently, or send them a signal",
                                  "perdure kill plan-7\nperdure kill --signal TERM --yes 'plan-*'"},
                                 [options] { return kill(*options); });
  killer
      .add_option("-s,--signal", options->signal,
                  "The signal to send. Any signal but KILL is delivered to the program, which may "
                  "handle it")
      ->capture_default_str();
  CLI::App& remover =
      add_command(app,
                  {"rm", "Remove processes that have exited, and delete their output",
                   "perdure rm --yes 'plan-*'"},
                  [options] { return remove(*options); });
  remover.add_flag("--purge", options->purge, "Delete their journals too");
  CLI::App& restarter =
      add_command(app,
                  {"restart",
                   "Run exited processes again from their beginning, keeping their program, "
                   "options, output and journals. A pattern skips processes that have not exited",
                   "perdure restart plan-7\nperdure restart --failed --yes 'plan-*'"},
                  [options] { return restart(*options); });
  restarter.add_flag("--failed", options->only_failed,
                     "Only processes whose exit status was not 0");
  add_drop_leftovers_flag(restarter, options->drops_leftovers);
  for (CLI::App* command : {&killer, &remover, &restarter}) {
    add_selection(*command, options->selection);
    command->add_flag("-y,--yes", options->yes,
                      "Confirm that the command may act on more than one process");
  }
}

}  // namespace perdure::cli
