#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/seconds.h"
#include "cli/commands.h"
#include "cli/processes/folder_checks.h"
#include "cli/processes/rollout.h"
#include "cli/processes/scripts.h"
#include "cli/processes/selection.h"
#include "cli/secrets.h"

namespace perdure::cli {
namespace {

struct Options {
  /// Its patterns are followed by the parser's version of the program's words.
  Selection selection;
  RunSpecOptions spec;
  std::size_t batch = Rollout::Pace{}.batch;
  double watch_s = 2;
  std::optional<double> timeout_s;
  bool keep_bundles = false;
  bool skip_same = false;
  bool drops_leftovers = false;
  bool cancel = false;
};

/// Moves the words after "--" from the patterns to the program, as they were typed.
void part_words(Options& options, const CLI::App& command, std::span<char*> typed) {
  const auto mark = std::ranges::find(typed, std::string_view("--"));
  if (mark == typed.end()) return;
  options.spec.command.assign(std::next(mark), typed.end());
  const std::size_t words = std::ranges::count(command.parse_order(), command.get_option("names"));
  options.selection.patterns.resize(words - std::min(words, options.spec.command.size()));
}

std::string summary_of(const Rollout::Tally& tally) {
  std::vector<std::string> parts{fmt::format("{} upgraded", tally.upgraded)};
  const auto add = [&](std::size_t count, std::string_view what) {
    if (count > 0) parts.push_back(fmt::format("{} {}", count, what));
  };
  add(tally.had_it, "had this program already");
  add(tally.exited, "had exited");
  add(tally.stopped, "paused or parked");
  add(tally.failed, "failed");
  add(tally.left, "not tried");
  return fmt::format("{}", fmt::join(parts, ", "));
}

Result<int> cancel(const Options& options) {
  Fleet fleet(TRY(open_site(options.selection.location)));
  return ask_each(fleet, TRY(fleet.expand(options.selection.patterns)),
                  [](remote::Request& request) { request.set_withdraw_upgrade(true); });
}

/// Where the processes that have not exited see other files than the host's.
struct Surroundings {
  /// Each process's list of bundled folders.
  std::set<std::vector<std::string>> bundles;
  std::set<std::string> bundled_files;
  std::set<std::string> mounts;
};

Result<Surroundings> surroundings_of(Fleet& fleet, const std::vector<std::string>& names) {
  std::vector<remote::Request> requests;
  for (const std::string& name : names) {
    requests.emplace_back(request_for(name)).set_command(remote::Request::DESCRIBE);
  }
  Surroundings found;
  for (auto& answer : fleet.ask_all(std::move(requests))) {
    if (!answer && answer.error().code == ENOENT) continue;
    const remote::Reply reply = TRY(std::move(answer));
    if (reply.process().state() >= remote::ProcessInfo::exited) continue;
    found.bundles.emplace(reply.bundles().begin(), reply.bundles().end());
    found.bundled_files.insert(reply.bundled_files().begin(), reply.bundled_files().end());
    found.mounts.insert(reply.mounts().begin(), reply.mounts().end());
  }
  return found;
}

/// With no --bundle, those that they have are packed again, since their code may be there. So are
/// the temporary files that the command names, as for `run`.
Result<> add_new_bundles(Fleet& fleet, Program& program, RunSpecOptions options,
                         const std::vector<std::string>& names) {
  constexpr const char* advice = "name the new bundles with --bundle, or add --keep-bundles";
  const Surroundings old = TRY(surroundings_of(fleet, names));
  const bool is_given = !options.bundles.empty();
  if (!is_given && old.bundles.size() > 1) {
    return fail(EINVAL, "these processes have different bundles; upgrade them apart, {}", advice);
  }
  if (!is_given && !old.bundles.empty()) options.bundles = *old.bundles.begin();
  for (const std::string& word : options.command) {
    if (!old.bundled_files.contains(word) || ::access(word.c_str(), R_OK) == 0) continue;
    return fail_errno("cannot upload {} again, and --keep-bundles is not given", word);
  }

  options.bundles_temporary_files = true;
  for (const std::string& path : old.mounts) program.spec.add_mounts()->set_path(path);
  const Result<> added = add_bundles(program, options, fleet.site());
  program.spec.clear_mounts();
  if (added || is_given) return added;
  return fail(added.error().code, "{}; {}", added.error().message, advice);
}

/// Of those that have not exited.
std::vector<outside::Spec> specs_of(Fleet& fleet, const std::vector<std::string>& names) {
  std::vector<remote::Request> requests;
  for (const std::string& name : names) requests.emplace_back(request_for(name)).mutable_inspect();
  std::vector<outside::Spec> specs;
  for (const auto& reply : fleet.ask_all(std::move(requests))) {
    // Its own turn meets any failure again.
    if (!reply || reply->process().state() >= remote::ProcessInfo::exited) continue;
    specs.push_back(reply->inspection().spec());
  }
  return specs;
}

/// On a personal site `run` reads a relative name from here, but a process keeps its own folder.
Result<> check_relative_names(const outside::Spec& program,
                              const std::vector<outside::Spec>& specs) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  std::vector<Path> files;
  for (const Path& word : words_of(program)) {
    // As for `python3 -m worker`.
    for (const Path& file : {word, Path(word) += ".py", word / "__main__.py"}) {
      if (file.is_relative() && fs::is_regular_file(file, ignored)) files.push_back(file);
    }
  }
  const outside::Spec* elsewhere = nullptr;
  for (const outside::Spec& spec : specs) {
    const Path folder = spec.working_folder();
    if (!fs::equivalent(folder, ".", ignored)) elsewhere = &spec;
    for (const Path& file : files) {
      if (!fs::exists(folder / file, ignored) || fs::equivalent(folder / file, file, ignored)) {
        continue;
      }
      return fail(EINVAL,
                  "{0} keeps its working folder, so it would get {1}/{2} and not the {2} here; "
                  "give the whole path, or upgrade from that folder",
                  spec.name(), folder.string(), file.string());
    }
  }
  if (elsewhere != nullptr) {
    fmt::print(stderr, "perdure: {} keeps its working folder, so its relative names start at {}\n",
               elsewhere->name(), elsewhere->working_folder());
  }
  return {};
}

Rollout::Circumstances circumstances_for(Fleet& fleet, outside::Spec program,
                                         const std::vector<outside::Spec>& specs) {
  Scripts scripts(fleet.context());
  Rollout::Circumstances all;
  for (const outside::Spec& spec : specs) {
    scripts.add_digest(program, spec);
    all[spec.name()] = program.circumstances();
  }
  return all;
}

Result<int> upgrade(const Options& options) {
  if (options.selection.patterns.empty() || options.spec.command.empty() != options.cancel) {
    return fail(EINVAL,
                "write `perdure upgrade NAME... -- PROGRAM [ARGUMENT...]`, or `perdure upgrade "
                "NAME... --cancel`");
  }
  if (options.cancel) return cancel(options);
  Program program = TRY(prepare_program(options.spec));
  Fleet fleet(TRY(open_site(options.selection.location)));
  TRY(check_grants(fleet.site(), options.spec.grants));
  TRY(add_variables(program.spec, options.spec));
  const std::vector<std::string> names = TRY(fleet.expand(options.selection.patterns));
  // So that a mistyped name stops it before any process is asked.
  std::vector<std::string> plain;
  std::ranges::copy_if(names, std::back_inserter(plain), [&](const std::string& name) {
    return std::ranges::count(options.selection.patterns, name) > 0;
  });
  const auto describe = [](remote::Request& one) { one.set_command(remote::Request::DESCRIBE); };
  if (const int status = ask_each(fleet, plain, describe); status != 0) return status;
  const std::vector<outside::Spec> specs = specs_of(fleet, names);
  if (fleet.site().personal) TRY(check_relative_names(program.spec, specs));
  for (const outside::Spec& spec : specs) let_program_find_itself(program, spec);
  if (options.keep_bundles) {
    const Surroundings old = TRY(surroundings_of(fleet, names));
    for (const auto& kept : old.bundles) place_in_bundles(program.spec, {kept.begin(), kept.end()});
  } else {
    TRY(add_new_bundles(fleet, program, options.spec, names));
  }

  Rollout::Pace pace{.batch = options.batch, .watch = from_seconds(options.watch_s)};
  pace.even_if_same = !options.skip_same;
  pace.drops_leftovers = options.drops_leftovers;
  if (options.timeout_s) pace.timeout = from_seconds(*options.timeout_s);
  const Rollout::Tally tally = TRY(
      Rollout(fleet, program, circumstances_for(fleet, program.spec, specs), pace, names).run());
  fmt::print("{}\n", summary_of(tally));
  return tally.failed + tally.stopped + tally.left == 0 ? 0 : 1;
}

}  // namespace

void add_upgrade_command(CLI::App& app, std::span<char*> typed) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"upgrade",
       "Switch processes to a new program at their upgrade points, and stop at the first failure",
       "perdure upgrade 'plan-*' --batch 100 -- ./planner-v2 --seconds 60\n"
       "perdure upgrade 'plan-*' --cancel"},
      [options, &app, typed] {
        part_words(*options, *app.get_subcommand("upgrade"), typed);
        return upgrade(*options);
      });
  add_selection(command, options->selection);
  // The names take every word. This one is for the help, and has the parser read on past "--".
  command.add_option("program", "After --, the new program and all its arguments");
  command.add_option("--batch", options->batch, "How many processes to upgrade at a time")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  command
      .add_option("--watch", options->watch_s,
                  "Seconds for which each new program must run without failing")
      ->check(CLI::Range(0.0, 3600.0))
      ->capture_default_str();
  command
      .add_option("--timeout", options->timeout_s,
                  "Seconds to wait for each process to reach an upgrade point. Default: no limit")
      ->check(CLI::Range(0.0, 1e8));
  const auto add_list = [&](const char* name, std::vector<std::string>& list, const char* form,
                            const char* text) {
    command.add_option(name, list, text)->type_name(form)->allow_extra_args(false);
  };
  add_env_option(command, options->spec.environment, "Add or change an environment variable",
                 typed);
  add_list("--grant", options->spec.grants, "SERVER", "Let the new program call this server too");
  add_list("--bundle", options->spec.bundles, "DIR",
           "Upload this folder, replacing all the process's bundles. By default, the same folders "
           "are uploaded again");
  // It saves packing the folders again, which was not measured. It is off because an edited bundle
  // would be left stale. Use it where the folders are gone, or their changes are not meant for this
  // upgrade. See journal/upgrading-programs.md.
  command
      .add_flag("--keep-bundles", options->keep_bundles,
                "Keep the process's bundles, and do not upload them again")
      ->excludes("--bundle");
  // It saves restarting processes that have been upgraded already, which was not measured. It is
  // off because a script on a mount may have changed unseen. Use it to repeat an interrupted
  // upgrade. See journal/upgrading-programs.md.
  command.add_flag("--skip-same", options->skip_same,
                   "Skip processes whose executable, arguments, variables, grants and bundles "
                   "would not change. Use it to repeat an interrupted upgrade");
  add_drop_leftovers_flag(command, options->drops_leftovers);
  command
      .add_flag("--cancel", options->cancel,
                "Cancel the upgrades that an interrupted command left pending")
      ->excludes("--batch", "--watch", "--timeout", "--env", "--grant", "--bundle",
                 "--keep-bundles", "--skip-same", "--drop-leftovers");
}

}  // namespace perdure::cli
