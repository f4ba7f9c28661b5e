#include "web/target.h"

#include <boost/algorithm/string.hpp>
#include <boost/url.hpp>
#include <charconv>

namespace perdure::web {

std::optional<Target> Target::parse(std::string_view text) {
  const auto url = boost::urls::parse_origin_form(text);
  if (!url) return std::nullopt;
  Target target{.path = url->path()};
  // The library's own list of segments drops a leading ".".
  std::vector<std::string> encoded;
  boost::split(encoded, std::string_view(url->encoded_path()).substr(1), boost::is_any_of("/"));
  for (const std::string& one : encoded)
    target.segments.push_back(boost::urls::pct_string_view(one).decode());
  // The library finds one parameter in an empty query.
  if (url->encoded_query().empty()) return target;
  for (const auto& pair : url->params()) target.query[pair.key] = pair.value;
  return target;
}

std::string Target::parameter(const std::string& key) const {
  const auto found = query.find(key);
  return found == query.end() ? "" : found->second;
}

std::optional<std::size_t> Target::number(const std::string& key) const {
  const std::string text = parameter(key);
  std::size_t value = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc{} && *rest == '\0' ? std::optional(value) : std::nullopt;
}

std::string host_in(std::string_view header) {
  const auto authority = boost::urls::parse_authority(header);
  if (!authority || authority->has_userinfo()) return "";
  return boost::to_lower_copy(authority->host_address(), std::locale::classic());
}

}  // namespace perdure::web
