#include "cli/processes/run_options.h"

#include <algorithm>
#include <thread>

#include "cli/option_checks.h"
#include "cli/processes/folder_checks.h"
#include "cli/processes/retention.h"
#include "cli/secrets.h"
#include "outside/cores.h"

namespace perdure::cli {

CLI::Option* add_memory_option(CLI::App& command, std::uint64_t& bytes, const char* description) {
  return command.add_option("--memory", bytes, description)
      ->transform(CLI::AsSizeValue(false))
      ->check(at_least(1 << 20, "1MiB"));
}

void add_process_options(CLI::App& command, RunSpecOptions& spec, std::span<char*> typed) {
  auto* restart = command
                      .add_option("--restart", spec.restart,
                                  "no, or on-failure to run the program again from its beginning "
                                  "if it fails. Its journals are kept")
                      ->check(CLI::IsMember({"no", "on-failure"}))
                      ->capture_default_str();
  command
      .add_option("--restart-limit", spec.restarts_max,
                  "The most restarts in a row. Running for a minute resets the count")
      ->check(CLI::Range(1, 1'000'000))
      ->needs(restart)
      ->capture_default_str();
  command.add_flag("--drop-leftovers", spec.drops_leftovers,
                   "If there is no room to keep the /tmp files of all earlier runs, delete the "
                   "oldest, instead of refusing --replace or holding up a restart");
  const auto add_list = [&](const char* name, std::vector<std::string>& list, const char* form,
                            const char* text) {
    command.add_option(name, list, text)->type_name(form)->allow_extra_args(false);
  };
  add_list("--mount", spec.mounts, "/PATH=SERVER[:FOLDER][:ro]",
           "Mount a storage server's files at PATH. With :ro the mount is read-only");
  add_list(
      "--bundle", spec.bundles, "DIR",
      "Upload this folder with the program, which sees it read-only at the same path on any node");
  add_list("--grant", spec.grants, "SERVER[:RIGHT=NAME]",
           "Let the program call this server, or the servers that match a pattern. RIGHT limits "
           "the grant to the accounts or queues that match NAME, and is account (read, pay from "
           "and pay into), payee (pay into), open (create the account) or queue (use the queue)");
  add_list("--connect", spec.connections, "PORT=SERVER",
           "When the program connects to localhost:PORT, connect it to the PostgreSQL proxy SERVER "
           "instead. Such connections survive crashes");
  command
      .add_option("--publish", spec.publication,
                  "Publish the program's TCP port PORT on its node's address, as NODE_PORT if that "
                  "is given. A NODE_PORT of 0 picks a free port")
      ->type_name("[NODE_PORT:]PORT");
  add_env_option(command, spec.environment,
                 "Set an environment variable. Without a value, it is copied from your environment",
                 typed);
  command.add_option("--workdir", spec.working_folder,
                     "The program's working folder. Default: the current folder on a personal "
                     "site, and /tmp on any other");
  add_memory_option(command, spec.memory_bytes,
                    "The limit on the process's memory and private /tmp together")
      ->default_str("8GiB");
  command
      .add_option("--disk", spec.disk_bytes,
                  "The limit on the process's stored output and journals together")
      ->transform(CLI::AsSizeValue(false))
      ->check(at_least(1, "1 byte"))
      ->default_str("8GiB");
  add_retention_options(command, spec.retention);
  command
      .add_option(
          "--checkpoint-every", spec.checkpoint_every_s,
          "Seconds between checkpoints. The default is 5, or less while the program is computing")
      ->check(CLI::Range(0.01, 86400.0));
  command
      .add_option(
          "--lock-term", spec.lock_term_s,
          "Let others take the process's file locks once it has been down or paused for this many "
          "seconds. A process that loses a lock is killed. By default, locks never expire")
      ->check(CLI::Range(1.0, 86400.0));
  command
      .add_option("--clock", spec.clock,
                  "Which of the program's clocks advance during an outage: suspend (the time of "
                  "day, but not timers), paused (none) or wall (all)")
      ->check(CLI::IsMember({"suspend", "paused", "wall"}))
      ->capture_default_str();
  const unsigned cores = std::clamp(std::thread::hardware_concurrency(), 1U, outside::cores_max);
  // With it, four threads of `xz` took 1.5 times their native time, and not 6.05. It is off because
  // each output waits for a checkpoint: on the reference load a call's p50 rose from 3.7 to 32 ms,
  // and its CPU from 671 to 1,715 µs. Turn it on for threads that compute much and output little.
  // See journal/parallel-runs.md.
  command
      .add_flag(fmt::format("--parallel{{{}}}", cores), spec.cores,
                "Run the program's threads on many cores. With =N, the program sees N cores. Each "
                "output then waits for a checkpoint")
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
      ->check(CLI::Range(1U, outside::cores_max));
}

Result<> fit_to_site(Program& program, const RunSpecOptions& options,
                     const site::Context& context) {
  TRY(add_surroundings(program.spec, options, context.site.personal));
  program.spec.set_may_drop_leftovers(options.drops_leftovers);
  let_program_find_itself(program, program.spec);
  TRY(add_bundles(program, options, context.site));
  return check_folders(context, program.spec, options);
}

}  // namespace perdure::cli
