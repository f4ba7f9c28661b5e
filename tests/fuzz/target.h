#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/invariant.h"

namespace perdure::fuzz {

using Seeds = std::vector<std::string>;

/// One parser, and what must hold of it for any input. It aborts if something does not.
struct Target {
  /// True if the input was accepted.
  bool (*run)(std::string_view input);
  /// Inputs that it accepts, from which the others are bred.
  Seeds (*seeds)();
  /// How many the seeded test tries.
  int quick_runs = 20'000;
};

inline std::map<std::string, Target>& targets() {
  static std::map<std::string, Target> all;
  return all;
}

/// Make one at namespace scope for each target.
struct Registration {
  Registration(const std::string& name, Target target) { targets().emplace(name, target); }
};

/// Stands between the messages of an input that holds several.
inline constexpr std::string_view separator = "\n--\n";

inline std::vector<std::string> split(std::string_view input) {
  std::vector<std::string> parts;
  for (std::size_t end = 0; end != std::string_view::npos;) {
    end = input.find(separator);
    parts.emplace_back(input.substr(0, end));
    if (end != std::string_view::npos) input.remove_prefix(end + separator.size());
  }
  return parts;
}

template <typename Message>
std::string join(const std::vector<Message>& messages) {
  std::string input;
  for (const Message& message : messages) {
    if (!input.empty()) input += separator;
    input += message.SerializeAsString();
  }
  return input;
}

}  // namespace perdure::fuzz
