// perdure-lab: the load generator, fault injector and checker.

#include <sys/resource.h>

#include <CLI/CLI.hpp>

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
  std::string scenario = "site-restart";
  std::optional<std::uint64_t> seed;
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

Result<int> run(const RunOptions& options) {
  const Workload workload = TRY(load_workload(options.workload));
  const Plan plan = TRY(choose_plan(workload, options.scale, options.scenario, options.seed));
  const Path folder = TRY(make_run_folder(options.out));
  const Path programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  raise_open_file_limit();

  const Result<Sandbox> sandbox = Sandbox::enter();
  const auto make_rig = [&](const std::vector<MachineSpec>& machines) {
    return make_host_rig(sandbox, machines, folder / "machines", programs);
  };
  TRY(direct_run(plan, make_rig, folder, programs));
  fmt::print(stderr, "checking the record in {}\n", folder.string());
  return check(folder);
}

CLI::App& add_run_command(CLI::App& app, RunOptions& options) {
  CLI::App& command = *app.add_subcommand("run", "Run a workload through a scenario, and check it");
  command.add_option("workload", options.workload, "A file such as workloads/fenwick.toml")
      ->required();
  command.add_option("--scale", options.scale, "One of the file's scales")->capture_default_str();
  command.add_option("--scenario", options.scenario, "One of the file's scenarios")
      ->capture_default_str();
  command.add_option("--seed", options.seed, "In place of the file's seed");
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
  const CLI::App& runner = add_run_command(app, options);
  std::string recorded;
  app.add_subcommand("check", "Check a recorded run against the promises again")
      ->footer("Example:\n  perdure-lab check run-1")
      ->add_option("dir", recorded, "The --out folder of a run")
      ->required();

  try {
    app.parse(argc, argv);
    const Result<int> status = runner.parsed() ? run(options) : check(recorded);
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
