#pragma once

#include <span>

// One function for each file of commands. main.cc calls them in the order that --help shows.

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace perdure::cli {

/// `typed` is the whole command line.
void add_run_commands(CLI::App& app, std::span<char*> typed);

void add_ps_command(CLI::App& app);

void add_top_command(CLI::App& app);

void add_inspect_command(CLI::App& app);

void add_events_command(CLI::App& app);

void add_core_command(CLI::App& app);

void add_watching_commands(CLI::App& app);
void add_logs_command(CLI::App& app);

void add_journal_command(CLI::App& app);
void add_leftovers_command(CLI::App& app);

void add_steering_commands(CLI::App& app);

void add_upgrade_command(CLI::App& app, std::span<char*> typed);

void add_apply_command(CLI::App& app);
void add_fleet_commands(CLI::App& app);

void add_retain_command(CLI::App& app);

void add_site_commands(CLI::App& app, std::span<char*> typed);

void add_node_command(CLI::App& app);
/// After `add_serve_commands`.
void add_copy_command(CLI::App& app);

/// After `add_node_command`.
void add_retire_command(CLI::App& app);

void add_drain_commands(CLI::App& app);
/// backup and restore.
void add_backup_commands(CLI::App& app);

void add_key_commands(CLI::App& app);

void add_token_commands(CLI::App& app);
void add_gateway_command(CLI::App& app);

void add_shard_commands(CLI::App& app);

void add_part_commands(CLI::App& app);

void add_serve_commands(CLI::App& app, std::span<char*> typed);

void add_server_commands(CLI::App& app, std::span<char*> typed);

void add_ledger_commands(CLI::App& app);

void add_queue_commands(CLI::App& app);
void add_queue_ls_command(CLI::App& group);

void add_storage_commands(CLI::App& app);

void add_dashboard_command(CLI::App& app);

void add_doctor_command(CLI::App& app);

void add_manual_commands(CLI::App& app);

}  // namespace perdure::cli
