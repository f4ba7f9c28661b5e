// perdure-lab: the load generator, fault injector and checker.

#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "lab/check/check.h"
#include "lab/plan/parse.h"
#include "lab/record/merge.h"
#include "lab/rig/host_rig.h"
#include "lab/scenario/director.h"
#include "lab/scenario/member.h"

namespace perdure::lab {
namespace {

constexpr int exit_promise_broken = 1;
constexpr int exit_no_verdict = 2;

struct RunOptions {
  std::string workload;
  std::string scale = "tiny";
  std::string scenario = "site-restart";
  std::optional<std::uint64_t> seed;
  std::optional<double> mix_s;
  std::string out;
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

Result<Plan> plan_for(const RunOptions& options) {
  const Workload workload = TRY(load_workload(options.workload));
  return choose_plan(workload, options.scale, options.scenario, options.seed, options.mix_s);
}

Path own_folder() { return std::filesystem::read_symlink("/proc/self/exe").parent_path(); }

Result<int> run(const RunOptions& options) {
  const Plan plan = TRY(plan_for(options));
  const Path folder = TRY(make_run_folder(options.out));
  const Path programs = own_folder();
  raise_open_file_limit();

  const Result<Sandbox> sandbox = Sandbox::enter();
  const auto make_rig = [&](const std::vector<MachineSpec>& machines) {
    return make_host_rig(sandbox, machines, folder / "machines", programs);
  };
  TRY(direct_run(plan, make_rig, folder, programs));
  fmt::print(stderr, "checking the record in {}\n", folder.string());
  return check(folder);
}

Result<int> join(const RunOptions& options, const MemberOptions& member) {
  raise_open_file_limit();
  TRY(play_member(TRY(plan_for(options)), member, own_folder()));
  return 0;
}

Result<int> show_timeline(const RunOptions& options) {
  fmt::print("{}", timeline_of(TRY(plan_for(options))));
  return 0;
}

Result<int> merge(const std::vector<Path>& members, const Path& out) {
  const Path folder = TRY(make_run_folder(out));
  TRY(merge_records(members, folder));
  return check(folder);
}

void add_plan_options(CLI::App& command, RunOptions& options) {
  command.add_option("workload", options.workload, "A file such as workloads/fenwick.toml")
      ->required();
  command.add_option("--scale", options.scale, "One of the file's scales")->capture_default_str();
  command.add_option("--scenario", options.scenario, "One of the file's scenarios")
      ->capture_default_str();
  command.add_option("--seed", options.seed, "In place of the file's seed");
  command.add_option("--mix-for", options.mix_s, "In place of the length of the scenario's mix")
      ->type_name("SECONDS")
      ->check(CLI::Range(0, 604'800));
}

CLI::App& add_join_command(CLI::App& app, RunOptions& options, MemberOptions& member) {
  CLI::App& command = *app.add_subcommand("join", "Play one machine of a run on separate machines");
  add_plan_options(command, options);
  command.add_option("--hosts", member.hosts, "Every machine's IPv4 address, in order")
      ->delimiter(',')
      ->check(CLI::ValidIPV4)
      ->required();
  command.add_option("--machine", member.self, "This one's place among them, from 0")->required();
  command.add_option("--start-at", member.start_s, "In seconds since 1970")->required();
  command
      .add_option("--clock-error-ms", member.clock_error_ms, "The most that two clocks differ by")
      ->check(CLI::Range(0, 200))
      ->required();
  command.add_option("--key", member.key, "The site's key, as from `openssl rand -hex 32`")
      ->check(CLI::ExistingFile)
      ->required();
  command.add_option("--disk", member.disk, "A folder for the site's data")->required();
  command.add_option("--out", member.out, "A folder for this machine's record and logs")
      ->required();
  command.add_option(
      "--cut-power", member.cut_power,
      "A shell command that cuts this machine's power. Without it, wait for the cut");
  command.footer(
      "Needs root. Run it on every machine, with only --machine differing, and run it again after\n"
      "each power cut.\n\nExample:\n"
      "  perdure-lab join workloads/faults.toml --scale dozen --scenario apart --hosts $HOSTS \\\n"
      "    --machine 3 --start-at $WHEN --clock-error-ms 50 --key key --disk /srv/lab --out "
      "record");
  return command;
}

CLI::App& add_run_command(CLI::App& app, RunOptions& options) {
  CLI::App& command = *app.add_subcommand("run", "Run a workload through a scenario, and check it");
  add_plan_options(command, options);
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
  MemberOptions member;
  add_join_command(app, options, member).callback([&] { status = join(options, member); });
  add_plan_options(*app.add_subcommand("timeline", "Print what `join` will do, and when")
                        ->footer("Example:\n  perdure-lab timeline workloads/faults.toml --scale "
                                 "dozen --scenario apart")
                        ->callback([&] { status = show_timeline(options); }),
                   options);
  std::vector<Path> members;
  CLI::App& merger =
      *app.add_subcommand("merge", "Merge the records that `join` left, and check them")
           ->footer("Example:\n  perdure-lab merge records/* --out run-1")
           ->callback([&] { status = merge(members, options.out); });
  merger.add_option("dirs", members, "Every machine's --out folder")->required();
  merger.add_option("--out", options.out, "A new or empty folder")->required();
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
