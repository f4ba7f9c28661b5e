#pragma once

#include <CLI/CLI.hpp>
#include <span>

/// Every user of a machine can read a command line, so options blot their secrets out of it.
namespace perdure::cli {

/// Overwrites the first option's value in `typed` that is `value`, but for its first `kept` bytes.
void blot_out(std::span<char*> typed, std::string_view value, std::size_t kept);

/// A complaint about `typed`, less the URLs and the values of NAME=VALUE that it quotes. Those are
/// what options that take secrets are given, and a mistyped one cannot be known.
std::string without_secrets(std::string complaint, std::span<char*> typed);

/// -e and --env.
void add_env_option(CLI::App& command, std::vector<std::string>& variables, std::string description,
                    std::span<char*> typed);

}  // namespace perdure::cli
