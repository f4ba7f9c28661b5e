#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace perdure::web {

/// What a request asks for, decoded.
struct Target {
  std::string path;
  /// Those of the path. Each may hold a slash that was encoded.
  std::vector<std::string> segments;
  std::map<std::string, std::string> query;

  /// From "/PATH?KEY=VALUE&...".
  static std::optional<Target> parse(std::string_view text);
  /// Empty if there is none.
  [[nodiscard]] std::string parameter(const std::string& key) const;
  [[nodiscard]] std::optional<std::size_t> number(const std::string& key) const;
};

/// The host of a Host header, in lower case, without its port or brackets. Empty if malformed.
[[nodiscard]] std::string host_in(std::string_view header);

}  // namespace perdure::web
