#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/version.h"
#include "cli/commands.h"
#include "cli/manual/outline.h"
#include "cli/option_checks.h"
#include "cli/output.h"
#include "cli/secrets.h"
#include "site/standard_streams.h"

/// For jemalloc: all threads share what is freed, and it goes back to the host within 0.5 s.
extern "C" {
const char* malloc_conf = "narenas:1,tcache_max:4096,tcache_nslots_small_max:64,dirty_decay_ms:500";
}

namespace {

constexpr int usage_status = 2;

void add_commands(CLI::App& app, std::span<char*> typed) {
  using namespace perdure::cli;
  add_run_commands(app, typed);
  add_ps_command(app);
  add_top_command(app);
  add_inspect_command(app);
  add_events_command(app);
  add_core_command(app);
  add_watching_commands(app);
  add_logs_command(app);
  add_dashboard_command(app);
  add_journal_command(app);
  add_leftovers_command(app);
  add_steering_commands(app);
  add_upgrade_command(app, typed);
  add_apply_command(app);
  add_fleet_commands(app);
  add_retain_command(app);
  add_site_commands(app, typed);
  add_drain_commands(app);
  add_backup_commands(app);
  add_key_commands(app);
  add_token_commands(app);
  add_shard_commands(app);

  add_serve_commands(app, typed);
  add_copy_command(app);
  add_server_commands(app, typed);
  add_ledger_commands(app);
  add_queue_commands(app);
  add_storage_commands(app);

  add_doctor_command(app);
  add_manual_commands(app);

  add_node_command(app);
  add_retire_command(app);
  add_part_commands(app);
  add_gateway_command(app);
  add_option_checks(app, typed);
}

int run(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("perdure"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::warn);

  CLI::App app("Runs ordinary Linux programs so that they outlive the machines under them.",
               "perdure");
  app.footer("Example:\n  perdure run --name plan -- ./solver depot.vrp\n  perdure resume plan");
  app.formatter(perdure::cli::make_help_formatter());
  app.set_version_flag("--version", fmt::format("perdure {}", perdure::version()));
  const std::span typed(argv, argc);
  app.failure_message([&](const CLI::App*, const CLI::Error& error) {
    using perdure::cli::without_secrets;
    if (argc > 1 && argv[1][0] != '-' && app.get_subcommands().empty()) {
      return fmt::format("perdure: '{}' is not a command; `perdure --help` lists them\n",
                         without_secrets(argv[1], typed));
    }
    return fmt::format("perdure: {}\nRun with --help to see what is accepted.\n",
                       without_secrets(error.what(), typed));
  });
  app.require_subcommand(0, 1);
  add_commands(app, typed);
  try {
    app.parse(perdure::cli::words_to_parse(typed));
  } catch (const CLI::RuntimeError& ending) {
    return ending.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : usage_status;
  }
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return usage_status;
}

}  // namespace

int main(int argc, char** argv) {
  perdure::site::fill_standard_streams();
  // A write past `ulimit -f` is to fail, and not to end a node with all its processes.
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  return perdure::cli::with_output_checked([&] { return run(argc, argv); });
}
