#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace perdure::cli {

/// Gives every option of every command the checks that its type calls for. Left to itself, the
/// parser reads -1 as the largest number and 010 as 8, finds NaN in any range, and takes an empty
/// value, as an unset shell variable gives, for none or for the next word.
void add_option_checks(CLI::App& command, std::span<char*> typed);

/// The command line, as `CLI::App::parse` takes it once it has those checks. Left to itself, the
/// parser takes a word such as "[12]" for a list, and drops the brackets.
std::vector<std::string> words_to_parse(std::span<char*> typed);

/// For a size, after its unit has been applied.
CLI::Validator at_least(std::uint64_t bytes, const std::string& in_words);

}  // namespace perdure::cli
