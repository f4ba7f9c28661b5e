#include "site/config/key_depth.h"

#include <algorithm>

namespace perdure::site {
namespace {

/// The size of the string that `text` begins with.
std::size_t string_size(std::string_view text) {
  const char quote = text.front();
  const bool is_long = text.starts_with(quote == '"' ? R"(""")" : "'''");
  const std::string_view delimiter = text.substr(0, is_long ? 3 : 1);
  std::size_t at = delimiter.size();
  while (at < text.size() && !text.substr(at).starts_with(delimiter))
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  // A long string may end with quotes of its own.
  return std::min(is_long ? text.find_first_not_of(quote, at) : at + 1, text.size());
}

}  // namespace

std::optional<std::size_t> line_of_deep_key(std::string_view text) {
  std::size_t parts = 1;
  for (std::size_t at = 0; at < text.size();) {
    const char next = text[at];
    if (next == '"' || next == '\'') {
      at += string_size(text.substr(at));
    } else if (next == '#') {
      at = text.find('\n', at);
    } else {
      if (next == '=' || next == ',' || next == '\n') parts = 1;
      if (next == '.' && ++parts > key_parts_max)
        return 1 + std::ranges::count(text.substr(0, at), '\n');
      ++at;
    }
  }
  return std::nullopt;
}

}  // namespace perdure::site
