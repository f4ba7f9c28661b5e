// perdure-lab: the load generator, fault injector and checker.

#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "lab/apart/judge.h"
#include "lab/apart/member.h"
#include "lab/check/check.h"
#include "lab/plan/parse.h"
#include "lab/rig/host_rig.h"
#include "lab/scenario/director.h"

namespace perdure::lab {
namespace {

constexpr int exit_promise_broken = 1;
constexpr int exit_no_verdict = 2;

struct RunOptions {
  std::string workload;
  std::string scale = "tiny";
  /// Only a series has more than one.
  std::vector<std::string> scenarios{"site-restart"};
  std::optional<std::uint64_t> seed;
  std::optional<double> mix_s;
  bool databases = false;
  bool pinned = false;
  int carriers = 0;
  std::string next_perdure;
  std::string solvers;
  std::string out;
};

struct SeriesOptions {
  std::vector<std::string> hosts;
  io::Address judge{.port = 10999};
  Path key;
  bool real_cuts = false;
};

Result<int> check(const Path& folder) {
  const Verdict verdict = TRY(check_run(folder));
  fmt::print(stderr, "{}", verdict.summary);
  fmt::print("{}\n", verdict.result.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  return verdict.passed ? 0 : exit_promise_broken;
}

Result<Path> make_run_folder(const Path& folder) {
  TRY(make_folders(folder));
  if (!std::filesystem::is_empty(folder)) {
    return fail(EEXIST, "{} is not empty; remove it, or give --out another folder",
                folder.string());
  }
  return std::filesystem::canonical(folder);
}

/// The recorder holds a connection for each process.
void raise_open_file_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

/// Each has the seed after that of the one before.
Result<std::vector<Plan>> plans_for(const RunOptions& options) {
  const Workload workload = TRY(load_workload(options.workload));
  if (workload.process.solver_stops > 0 &&
      (options.solvers.empty() || !std::filesystem::exists(options.solvers + "/bin/python3"))) {
    return fail(ENOENT, "{} needs --solvers, a folder whose bin/python3 has OR-Tools",
                options.workload);
  }
  std::vector<Plan> plans;
  for (const std::string& scenario : options.scenarios) {
    const std::uint64_t seed = options.seed.value_or(workload.seed) + plans.size();
    plans.push_back(TRY(choose_plan(workload, options.scale, scenario, seed, options.mix_s)));
    plans.back().pinned = options.pinned;
    if (!options.solvers.empty()) plans.back().solvers = std::filesystem::absolute(options.solvers);
  }
  return plans;
}

Result<Series> series_for(const RunOptions& run, const SeriesOptions& options) {
  raise_open_file_limit();
  return Series{.plans = TRY(plans_for(run)),
                .hosts = options.hosts,
                .judge = options.judge,
                .key = options.key.empty() ? "" : TRY(read_file(options.key)),
                .workload = TRY(read_file(run.workload)),
                .real_cuts = options.real_cuts};
}

Path own_folder() { return std::filesystem::read_symlink("/proc/self/exe").parent_path(); }

Result<int> run(const RunOptions& options) {
  Plan plan = TRY(plans_for(options)).front();
  plan.databases = options.databases;
  if (!options.next_perdure.empty())
    plan.next_perdure = std::filesystem::absolute(options.next_perdure);
  const Path folder = TRY(make_run_folder(options.out));
  const Path programs = own_folder();
  raise_open_file_limit();

  const Result<Sandbox> sandbox = Sandbox::enter();
  const auto make_rig = [&](const std::vector<MachineSpec>& machines) {
    return make_host_rig(sandbox, machines, folder / "machines", programs, options.carriers);
  };
  TRY(direct_run(plan, make_rig, folder, programs));
  fmt::print(stderr, "checking the record in {}\n", folder.string());
  return check(folder);
}

Result<int> join(const Result<Series>& series, const MemberOptions& member) {
  TRY(play_member(TRY(series), member, own_folder()));
  return 0;
}

Result<int> judge(const Result<Series>& series, JudgeOptions options) {
  TRY(series);
  options.out = TRY(make_run_folder(options.out));
  return play_judge(*series, options, own_folder());
}

Result<int> show_timeline(const Result<Series>& series) {
  fmt::print("{}", TRY(timeline_of(TRY(series))));
  return 0;
}

void add_plan_options(CLI::App& command, RunOptions& options) {
  command.add_option("workload", options.workload, "A file such as workloads/fenwick.toml")
      ->required();
  command.add_option("--scale", options.scale, "One of the file's scales")->capture_default_str();
  command.add_option("--scenario", options.scenarios, "One of the file's scenarios")
      ->expected(1)
      ->allow_extra_args(false)
      ->default_str(options.scenarios.front());
  command.add_option("--seed", options.seed, "In place of the file's seed");
  command.add_option("--solvers", options.solvers, "A folder whose bin/python3 has OR-Tools")
      ->type_name("DIR");
  // It is site.toml's `pinned`, which saves the CPU and disk of three copies. It is off because a
  // lost rack then stops its servers. Use it to compare the two, and for steps that strike one
  // server's own disk or link. See journal/replicated-by-default.md.
  command.add_flag("--pinned", options.pinned, "Pin every server to one machine");
  command.add_option("--mix-for", options.mix_s, "In place of the length of the scenario's mix")
      ->type_name("SECONDS")
      ->check(CLI::Range(0, 604'800));
}

void add_series_options(CLI::App& command, RunOptions& run, SeriesOptions& series) {
  add_plan_options(command, run);
  command.get_option("--scenario")
      ->description("The file's scenarios, with commas, to run one after the other")
      ->expected(1, -1)
      ->delimiter(',');
  command.add_option("--hosts", series.hosts, "Every member's IPv4 address, in order")
      ->delimiter(',')
      ->check(CLI::ValidIPV4)
      ->required();
}

/// Those that `judge` and `join` must be given alike.
void add_meeting_options(CLI::App& command, RunOptions& run, SeriesOptions& series) {
  add_series_options(command, run, series);
  command.add_option("--judge", series.judge.host, "The judge's address, which is no member's")
      ->required();
  command.add_option("--port", series.judge.port, "Where it listens")->capture_default_str();
  command.add_option("--key", series.key, "The site's key, as from `openssl rand -hex 32`")
      ->check(CLI::ExistingFile)
      ->required();
  // It tests the machines' own loss of power, 0.4 to 0.8 s after the parts stop. It is off because
  // the lab cannot make such cuts itself. Use it on hosts whose power you control. See
  // journal/separate-hosts.md.
  command.add_flag("--real-cuts", series.real_cuts,
                   "You cut the hosts' own power. Otherwise the lab cuts that of disk images");
}

CLI::App& add_join_command(CLI::App& app, RunOptions& run, SeriesOptions& series,
                           MemberOptions& member) {
  CLI::App& command = *app.add_subcommand("join", "Play one host of a run on separate hosts");
  add_meeting_options(command, run, series);
  command.add_option("--host", member.host, "This one's place among them, from 0")->required();
  command.get_option("--real-cuts")
      ->needs(command.add_option("--disk", member.disk,
                                 "With real cuts: a folder for the site's data"));
  command.add_option("--out", member.out, "A folder to work in, on another file system")
      ->required();
  command.footer(
      "Needs root. Run it on every host, and again after each real power cut.\n\nExample:\n"
      "  perdure-lab join workloads/fenwick.toml --scale site --scenario steady,rack-loss \\\n"
      "    --hosts $HOSTS --judge $JUDGE --key key --real-cuts --host 3 --disk /srv/lab --out "
      "work");
  return command;
}

CLI::App& add_judge_command(CLI::App& app, RunOptions& run, SeriesOptions& series,
                            JudgeOptions& options) {
  CLI::App& command =
      *app.add_subcommand("judge", "Keep time for the hosts that join, and check their records");
  add_meeting_options(command, run, series);
  command.add_option("--out", options.out, "A new or empty folder, which gets one for each run")
      ->required();
  // It saves the space of each passing run's record, which was not measured. It is off because such
  // a run cannot be checked again. Use it for a long series. The records are described in
  // journal/separate-hosts.md.
  command.add_flag("--tidy", options.tidy,
                   "Keep only the result, plot and logs of a run that passes");
  command.footer(
      "It prints one JSON object for each run. When a real cut is due, the file cut-due in --out\n"
      "lists its hosts.\n\nExample:\n"
      "  perdure-lab judge workloads/fenwick.toml --scale site --scenario steady,rack-loss \\\n"
      "    --hosts $HOSTS --judge $JUDGE --key key --real-cuts --out runs");
  return command;
}

CLI::App& add_run_command(CLI::App& app, RunOptions& options) {
  CLI::App& command = *app.add_subcommand("run", "Run a workload through a scenario, and check it");
  add_plan_options(command, options);
  command.add_option("--next-perdure", options.next_perdure, "What a replace_binary step installs")
      ->check(CLI::ExistingFile);
  // It puts the PostgreSQL and Redis back ends under the lab's faults, and is not for speed. It is
  // off because it needs both installed, and 25 more servers at `small`. Use it after a change to
  // either back end. See journal/external-databases.md.
  command.add_option("--carriers", options.carriers, "Ordinary threads to carry the packets")
      ->type_name("COUNT")
      ->check(CLI::Range(0, 64));
  command.add_flag("--databases", options.databases,
                   "Keep each ledger in a PostgreSQL, and each server's queues in a Redis");
  command.add_option("--out", options.out, "A new or empty folder for the record, logs and plot")
      ->type_name("DIR")
      ->required();
  command.footer(
      "True power cuts and partitions need root.\n\nExample:\n"
      "  perdure-lab run workloads/fenwick.toml --scale small --scenario site-restart --out run-1");
  return command;
}

int run_command_line(int argc, char** argv) {
  CLI::App app("Loads a Perdure site, injects faults, and checks every promise.", "perdure-lab");
  app.require_subcommand(1);
  app.footer(
      "The last line of output is one JSON object. The exit status is 0 if every promise held,\n"
      "1 if not, and 2 if there was no verdict.\n\nExample:\n"
      "  perdure-lab run workloads/fenwick.toml --scale tiny --scenario rack-loss --out run-1");
  RunOptions options;
  Result<int> status = 0;
  add_run_command(app, options).callback([&] { status = run(options); });
  SeriesOptions series;
  MemberOptions member;
  add_join_command(app, options, series, member).callback([&] {
    status = join(series_for(options, series), member);
  });
  JudgeOptions judging;
  add_judge_command(app, options, series, judging).callback([&] {
    status = judge(series_for(options, series), judging);
  });
  add_series_options(
      *app.add_subcommand("timeline", "Print which hosts `join` will strike, and when")
           ->footer("Example:\n  perdure-lab timeline workloads/fenwick.toml --scale "
                    "site --scenario rack-loss --hosts $HOSTS")
           ->callback([&] { status = show_timeline(series_for(options, series)); }),
      options, series);
  std::string recorded;
  app.add_subcommand("check", "Check a recorded run against the promises again")
      ->footer("Example:\n  perdure-lab check run-1")
      ->callback([&] { status = check(recorded); })
      ->add_option("dir", recorded, "The --out folder of a run")
      ->required();

  try {
    app.parse(argc, argv);
    if (status) return *status;
    fmt::print(stderr, "perdure-lab: {}\n", status.error().message);
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) == 0) return 0;
  } catch (const std::filesystem::filesystem_error& error) {
    fmt::print(stderr, "perdure-lab: {}\n", error.what());
  }
  return exit_no_verdict;
}

}  // namespace
}  // namespace perdure::lab

int main(int argc, char** argv) { return perdure::lab::run_command_line(argc, argv); }
