#pragma once

#include <CLI/CLI.hpp>
#include <span>

#include "cli/processes/run_spec.h"
#include "site/context.h"

/// What `perdure run` and a fleet's file have in common.
namespace perdure::cli {

/// Those that say what a process is, but for its command. `typed` is the command line, if any.
void add_process_options(CLI::App& command, RunSpecOptions& spec, std::span<char*> typed);

CLI::Option* add_memory_option(CLI::App& command, std::uint64_t& bytes, const char* description);

/// After `prepare_program`: adds its surroundings and bundles, and checks them against the site.
Result<> fit_to_site(Program& program, const RunSpecOptions& options, const site::Context& context);

}  // namespace perdure::cli
