#include "cli/secrets.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <map>

namespace perdure::cli {

void blot_out(std::span<char*> typed, std::string_view value, std::size_t kept) {
  const auto found = std::ranges::find_if(typed, [&](std::string_view word) {
    return word == value || (word.starts_with('-') && word.ends_with(value));
  });
  if (found == typed.end()) return;
  const std::span word(*found, std::string_view(*found).size());
  std::ranges::fill(word.last(value.size() - kept), '*');
}

std::string without_secrets(std::string complaint, std::span<char*> typed) {
  // By their length, since one may be the start of another.
  std::multimap<std::size_t, std::string_view, std::greater<>> words;
  for (const std::string_view word : typed) {
    words.emplace(word.size(), word);
    if (!word.starts_with('-')) continue;
    // The parser may quote an option's value alone.
    const std::string_view value = word.substr(word.find('=') + 1);
    words.emplace(value.size(), value);
  }
  for (const auto& [size, word] : words) {
    const std::size_t mark = std::min(word.find('='), word.find("://"));
    if (mark == std::string_view::npos || mark + 1 == size) continue;
    boost::algorithm::replace_all(complaint, word, std::string(word.substr(0, mark + 1)) + "***");
  }
  return complaint;
}

void add_env_option(CLI::App& command, std::vector<std::string>& variables, std::string description,
                    std::span<char*> typed) {
  const auto take = [&variables, typed](const std::vector<std::string>& given) {
    variables = given;
    for (const std::string& variable : given) {
      if (variable.contains('=')) blot_out(typed, variable, variable.find('=') + 1);
    }
  };
  command.add_option_function<std::vector<std::string>>("-e,--env", take, std::move(description))
      ->type_name("NAME[=VALUE]")
      ->allow_extra_args(false);
}

}  // namespace perdure::cli
