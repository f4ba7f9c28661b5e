#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cctype>
#include <set>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/processes/follower.h"
#include "cli/processes/pipeline_watch.h"
#include "cli/processes/repeated_input.h"
#include "cli/processes/run_options.h"
#include "cli/processes/scripts.h"
#include "cli/processes/selection.h"
#include "cli/processes/standard_input.h"
#include "cli/processes/uploads.h"
#include "fleet/names.h"
#include "remote/names.h"

namespace perdure::cli {
namespace {

using remote::ProcessInfo;
using remote::Request;
using Role = InputFeed::Role;

struct RunOptions {
  site::Location location;
  RunSpecOptions spec{.bundles_temporary_files = true};
  std::string name;
  std::optional<std::uint32_t> count;
  bool detach = false;
  bool replace = false;
  bool has_disk_limit = false;
};

struct ResumeOptions {
  Selection selection;
  std::uint64_t memory_bytes = 0;
  bool detach = false;
  bool rest = false;
};

struct FeedOptions {
  site::Location location;
  std::string name;
  bool rest = false;
};

/// The program's own name, and enough chance to tell its runs apart.
std::string invent_name(const std::string& program) {
  std::string stem = Path(program).filename().string().substr(0, 32);
  std::erase_if(stem, [](unsigned char c) { return std::isalnum(c) == 0; });
  return fmt::format("{}-{}", stem.empty() ? "run" : stem, to_hex(random_bytes(3)));
}

std::vector<Request> spawn_requests(const RunOptions& options, const outside::Spec& spec) {
  const std::string stem = options.name.empty() ? invent_name(spec.arguments(0)) : options.name;
  outside::Spec given;
  std::ignore = add_variables(given, options.spec);
  std::vector<Request> requests;
  for (std::uint32_t index = 0; index < options.count.value_or(1); ++index) {
    Request& request =
        requests.emplace_back(request_for(options.count ? fleet::member_name(stem, index) : stem));
    Request::Spawn& spawn = *request.mutable_spawn();
    spawn.set_process(ProcessId::random().bytes());
    spawn.set_replace(options.replace);
    request.set_may_drop_leftovers(options.spec.drops_leftovers);
    spawn.set_telling(options.detach ? Request::Spawn::ACKNOWLEDGES : Request::Spawn::FOLLOWS);
    spawn.set_keeps_disk_limit(options.replace && !options.has_disk_limit);
    *spawn.mutable_spec() = options.count ? fleet::spec_of_member(spec, stem, index) : spec;
    spawn.mutable_spec()->set_name(request.name());
    if (spec.restarts_max() == 0) spawn.mutable_spec()->clear_may_drop_leftovers();
    *spawn.mutable_given_variables() = given.environment();
  }
  return requests;
}

Result<ProcessInfo> stay_with(Fleet& fleet, const ProcessInfo& process, InputFeed input) {
  Follower follower(fleet, process.name(), Follower::Mode::foreground, std::move(input));
  follower.expect(process.origin());
  return follower.run();
}

/// The first failure, with what has become of the others.
Result<> check_all_started(const std::vector<Result<remote::Reply>>& replies) {
  const auto is_failure = [](const auto& reply) { return !reply; };
  const auto first = std::ranges::find_if(replies, is_failure);
  if (first == replies.end()) return {};
  if (replies.size() == 1) return std::unexpected(first->error());
  const auto failures = static_cast<std::size_t>(std::ranges::count_if(replies, is_failure));
  const std::string others =
      failures == replies.size()
          ? ""
          : fmt::format(" The other {} are started, so another --name would do their work twice.",
                        replies.size() - failures);
  return fail(first->error().code, "{}\nThis failed for {} of the {} names.{}",
              first->error().message, failures, replies.size(), others);
}

void say_which_were_not_replaced(const std::vector<Request>& requests,
                                 const std::vector<Result<remote::Reply>>& replies) {
  std::vector<std::string> names;
  for (std::size_t i = 0; i < requests.size(); ++i) {
    const bool is_own = replies[i]->process().origin() == requests[i].spawn().process();
    if (!is_own) names.push_back(requests[i].name());
  }
  if (names.empty()) return;
  fmt::print(stderr,
             "perdure: the same command has started {}{} and has not finished, so this one only "
             "carries on. To start afresh, `perdure kill` first\n",
             names.front(), names.size() == 1 ? "" : fmt::format(" and {} more", names.size() - 1));
}

/// A larger count adds processes, so a smaller one looks as if it removed some.
void say_which_are_beyond_the_count(Fleet& fleet, const std::string& stem, std::uint32_t count) {
  std::set<std::uint32_t> beyond;
  for (const ProcessInfo& process : fleet.survey(stem + "-[0-9]*").processes) {
    const std::optional<fleet::MemberName> name = fleet::parse_member_name(process.name());
    if (name && name->fleet == stem && name->index >= count &&
        process.state() < ProcessInfo::exited) {
      beyond.insert(name->index);
    }
  }
  if (beyond.empty()) return;
  fmt::print(
      stderr,
      "perdure: --count ends no process, so {0}-{1}{2} still there; `perdure kill` ends {3}\n",
      stem, *beyond.begin(),
      beyond.size() == 1 ? " is"
                         : fmt::format(" and {} more, up to {}-{}, are", beyond.size() - 1, stem,
                                       *beyond.rbegin()),
      beyond.size() == 1 ? "it" : "them");
}

/// From here on, the same `run --replace` is no repeat, and replaces these processes.
void acknowledge(Fleet& fleet, const std::vector<Result<remote::Reply>>& replies) {
  std::vector<Request> requests;
  for (const auto& reply : replies) {
    if (!reply->needs_acknowledgement()) continue;
    Request& request = requests.emplace_back(request_for(reply->process().name()));
    request.set_origin(reply->process().origin());
    request.set_acknowledge(true);
  }
  // They have started all the same. The next such command says that it takes itself for a repeat.
  std::ignore = fleet.ask_all(std::move(requests));
}

Result<int> run(const RunOptions& options) {
  if (!options.name.empty()) TRY(remote::check_process_name(options.name));
  Program program = TRY(prepare_program(options.spec));
  TRY(fleet::check_count(program.spec, options.count.value_or(1)));
  Fleet fleet(TRY(site::Context::open(TRY(site::ensure_site(options.location)))));
  TRY(fit_to_site(program, options.spec, fleet.context()));
  // Only a replacement is told from its repeat by that, and a plain start should cost no call.
  if (options.replace) Scripts(fleet.context()).add_digest(program.spec, program.spec);
  TRY(add_input(program, options.detach));
  const std::vector<Request> requests = spawn_requests(options, program.spec);
  TRY(remote::check_process_name(requests.back().name()));
  const auto replies = ask_with_program(fleet, program, requests);
  TRY(check_all_started(replies));
  if (options.replace) say_which_were_not_replaced(requests, replies);
  if (options.count && !options.name.empty())
    say_which_are_beyond_the_count(fleet, options.name, *options.count);
  const ProcessInfo& started = replies.back()->process();
  const std::string& origin = started.origin();
  // A repeat finds the process that an earlier command started.
  const bool is_starter = origin == requests.back().spawn().process();
  const bool is_fed = program.spec.has_input() && !program.input;
  InputFeed input(is_starter ? Role::starter : Role::whole);
  bool needs_feeder = is_fed;
  if (!is_starter && requests.size() == 1 && program.spec.has_input() &&
      !program.spec.input_is_typed()) {
    needs_feeder = TRY(check_repeated_input(fleet, started, !is_fed, input));
  }

  const std::string& name = requests.front().name();
  if (options.detach) {
    if (requests.size() == 1 && needs_feeder) {
      TRY(feed_in_background(fleet.site(), name, is_starter ? origin : "", input.place()));
    } else if (needs_feeder) {
      fmt::print(stderr,
                 "perdure: many processes cannot share this standard input, so any that reads it "
                 "waits for `perdure feed`. Redirect it from a file, or from /dev/null\n");
    }
    fmt::print("{}\n",
               requests.size() == 1 ? name : fmt::format("{} to {}", name, requests.back().name()));
    if (std::fflush(stdout) != 0) return fail_errno("cannot write to standard output");
    acknowledge(fleet, replies);
    return 0;
  }
  if (options.name.empty() && ::isatty(STDERR_FILENO) == 1) {
    fmt::print(stderr, "perdure: running as {}\n", name);
  }
  const ProcessInfo last = TRY(stay_with(fleet, started, std::move(input)));
  if (program.input && is_starter) consume_input(last.input_bytes());
  acknowledge(fleet, replies);
  return exit_status_of(last);
}

/// The only process that has not finished, or else the last that has.
Result<std::string> obvious_process(Fleet& fleet) {
  std::vector<ProcessInfo> all = TRY(fleet.list("*"));
  const auto has_exited = [](const ProcessInfo& one) { return one.state() == ProcessInfo::exited; };
  const auto unfinished = std::ranges::count_if(all, std::not_fn(has_exited));
  if (all.empty())
    return fail(ENOENT, "there is nothing to resume; `perdure run` starts a program");
  if (unfinished > 1) {
    return fail(EINVAL, "{} processes are unfinished; name one, as `perdure ps` lists them",
                unfinished);
  }
  return std::ranges::min(all, {},
                          [&](const ProcessInfo& one) {
                            return std::pair(has_exited(one), one.checkpoint_age_ns());
                          })
      .name();
}

Result<int> resume(const ResumeOptions& options) {
  const Selection& selection = options.selection;
  Fleet fleet(TRY(site::Context::open(TRY(site::ensure_site(selection.location)))));
  const std::vector<std::string> names = selection.patterns.empty()
                                             ? std::vector{TRY(obvious_process(fleet))}
                                             : TRY(fleet.expand(selection.patterns));
  const bool is_one =
      selection.patterns.empty() || selection.patterns == std::vector{names.front()};
  if (options.rest && !is_one) return fail(EINVAL, "--rest is for one process, given by its name");
  if (options.memory_bytes > 0) {
    const auto limit = [&](Request& each) { each.set_memory_bytes_max(options.memory_bytes); };
    if (const int status = ask_each(fleet, names, limit, {}); status != 0) return status;
  }
  if (options.detach || !is_one) return steer_each(fleet, names, Request::RESUME);
  Request request = request_for(names.front());
  request.set_command(Request::RESUME);
  const ProcessInfo resumed = TRY(fleet.ask(std::move(request))).process();
  return exit_status_of(
      TRY(stay_with(fleet, resumed, InputFeed(options.rest ? Role::rest : Role::whole))));
}

Result<int> feed(const FeedOptions& options) {
  const std::string origin = std::getenv(starter_variable) ? std::getenv(starter_variable) : "";
  const std::string place = std::getenv(place_variable) ? std::getenv(place_variable) : "";
  InputFeed input = options.rest     ? InputFeed(Role::rest)
                    : origin.empty() ? InputFeed::resumed_at(place)
                                     : InputFeed(Role::starter);
  std::optional<PipelineWatch> pipeline;
  if (!place.empty()) {
    pipeline.emplace();
    input.at_end([&] { pipeline->settle(); });
    TRY(let_starter_go());
  }
  Fleet fleet(TRY(open_site(options.location)));
  Hold watching;
  if (pipeline && pipeline->fd() >= 0) {
    watching = fleet.loop().watch(pipeline->fd(), [&] {
      pipeline->settle();
      watching = {};
    });
  }
  Follower follower(fleet, options.name, Follower::Mode::input_only, std::move(input));
  follower.expect(boost::algorithm::unhex(origin));
  TRY(follower.run());
  return 0;
}

/// Takes the end of the command line as it was typed. The parser itself would split "[a,b]" in two.
void add_verbatim_words(CLI::App& command, const char* name, std::vector<std::string>& words,
                        const char* description, std::span<char*> typed) {
  const auto take = [&command, name, &words, typed](const CLI::results_t&) {
    const auto last =
        typed.last(std::ranges::count(command.parse_order(), command.get_option(name)));
    words.assign(last.begin(), last.end());
    return true;
  };
  command.add_option(name, take, description)->expected(1, -1)->allow_extra_args()->required();
  command.positionals_at_end();
}

}  // namespace

void add_run_commands(CLI::App& app, std::span<char*> typed) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App& command = add_command(app,
                                  {"run", "Run a program so that it survives crashes",
                                   "perdure run --name plan -- ./solver depot.vrp -o tour.txt\n"
                                   "perdure run --detach --name plan --count 100 --mount "
                                   "/plans=storage-0 --grant 'ledger-*' -- ./planner"},
                                  [options, &app] {
                                    options->has_disk_limit =
                                        app.get_subcommand("run")->count("--disk") > 0;
                                    return run(*options);
                                  });
  add_site_options(command, options->location);
  RunSpecOptions& spec = options->spec;
  command.add_option(
      "--name", options->name,
      "The process's name, which must be unique in the site. Default: a generated name");
  auto* detach = command.add_flag("-d,--detach", options->detach,
                                  "Return as soon as the process is durable, and leave it running");
  command
      .add_option("--count", options->count,
                  "Start NAME-0, NAME-1 and so on, with PERDURE_INDEX set")
      ->check(CLI::Range(1U, fleet::count_max))
      ->needs(detach);
  command.add_flag(
      "--replace", options->replace,
      "Kill any existing process with this name, and keep its journals for the new one");
  add_process_options(command, spec, typed);
  add_verbatim_words(command, "program", spec.command, "The program and its arguments", typed);

  const auto resuming = std::make_shared<ResumeOptions>();
  CLI::App& again = add_command(
      app,
      {"resume", "Resume processes after a crash, a reboot or a pause, or retry parked ones",
       "perdure resume plan\nperdure resume 'plan-*'"},
      [resuming] { return resume(*resuming); });
  add_selection(again, resuming->selection)->required(false);
  again.add_flag("-d,--detach", resuming->detach,
                 "Return at once. By default, resuming a single process shows its output and waits "
                 "for it to end");
  add_memory_option(again, resuming->memory_bytes,
                    "A new limit on the process's memory and private /tmp");
  constexpr const char* rest =
      "Standard input holds only the rest of the input, after what the process has already read";
  again.add_flag("--rest", resuming->rest, rest)->excludes("--detach");

  const auto feeding = std::make_shared<FeedOptions>();
  CLI::App& feeder = add_command(app,
                                 {"feed",
                                  "Supply a waiting process's standard input again, from the "
                                  "start. What it has already read is skipped",
                                  "zcat orders.gz | perdure feed plan-7"},
                                 [feeding] { return feed(*feeding); });
  add_site_options(feeder, feeding->location);
  feeder.add_option("name", feeding->name, "The process")->required();
  feeder.add_flag("--rest", feeding->rest, rest);
}

}  // namespace perdure::cli
