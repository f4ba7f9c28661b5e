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
                                  "Whether to start it again, with its journals, after it fails")
                      ->check(CLI::IsMember({"no", "on-failure"}))
                      ->capture_default_str();
  command
      .add_option("--restart-limit", spec.restarts_max,
                  "The most restarts in a row. A run of a minute begins the count again")
      ->check(CLI::Range(1, 1'000'000))
      ->needs(restart)
      ->capture_default_str();
  const auto add_list = [&](const char* name, std::vector<std::string>& list, const char* form,
                            const char* text) {
    command.add_option(name, list, text)->type_name(form)->allow_extra_args(false);
  };
  add_list("--mount", spec.mounts, "/PATH=SERVER[:FOLDER][:ro]",
           "Show a storage server's files at PATH. With :ro they cannot be changed there");
  add_list("--bundle", spec.bundles, "DIR",
           "Upload this tree and show it read-only at its own path, so that no node needs it");
  add_list(
      "--grant", spec.grants, "SERVER[:RIGHT=NAME]",
      "Let it call this server, or those that match a pattern. A RIGHT limits that to the "
      "accounts or queues that match NAME: account (read, pay from and into), payee (pay into), "
      "open (open an account) or queue");
  add_list("--connect", spec.connections, "PORT=SERVER",
           "Lead its connections to localhost:PORT to a PostgreSQL proxy, so that they survive");
  command
      .add_option("--publish", spec.publication,
                  "Let callers reach its listener on PORT, at its node's address. A NODE_PORT of 0 "
                  "picks a free one")
      ->type_name("[NODE_PORT:]PORT");
  add_env_option(command, spec.environment, "Set a variable, or pass one on", typed);
  command.add_option("--workdir", spec.working_folder, "Its working folder");
  add_memory_option(command, spec.memory_bytes, "The most that its memory and /tmp may hold")
      ->default_str("8GiB");
  command.add_option("--disk", spec.disk_bytes, "The most that its output and journals may hold")
      ->transform(CLI::AsSizeValue(false))
      ->check(at_least(1, "1 byte"))
      ->default_str("8GiB");
  add_retention_options(command, spec.retention);
  command
      .add_option("--checkpoint-every", spec.checkpoint_every_s,
                  "Seconds between checkpoints. Without it 5, or fewer while the program computes")
      ->check(CLI::Range(0.01, 86400.0));
  command
      .add_option("--lock-term", spec.lock_term_s,
                  "Let others take its file locks once it has been down or paused for this many "
                  "seconds, which ends it. Without it they wait")
      ->check(CLI::Range(1.0, 86400.0));
  command
      .add_option(
          "--clock", spec.clock,
          "What counts an outage: the time of day, no clock (paused), or its timers too (wall)")
      ->check(CLI::IsMember({"suspend", "paused", "wall"}))
      ->capture_default_str();
  const unsigned cores = std::clamp(std::thread::hardware_concurrency(), 1U, outside::cores_max);
  // With it, four threads of `xz` took 1.5 times their native time, and not 6.05. It is off because
  // each output waits for a checkpoint: on the reference load a call's p50 rose from 3.7 to 32 ms,
  // and its CPU from 671 to 1,715 µs. Turn it on for threads that compute much and output little.
  // See journal/parallel-runs.md.
  command
      .add_flag(fmt::format("--parallel{{{}}}", cores), spec.cores,
                "Run its threads on many cores, of which --parallel=N shows it N. Each output then "
                "waits for a checkpoint")
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
      ->check(CLI::Range(1U, outside::cores_max));
}

Result<> fit_to_site(Program& program, const RunSpecOptions& options,
                     const site::Context& context) {
  TRY(add_surroundings(program.spec, options, context.site.personal));
  TRY(add_bundles(program, options, context.site));
  return check_folders(context, program.spec, options);
}

}  // namespace perdure::cli
