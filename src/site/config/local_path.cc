#include "site/config/local_path.h"

#include <unistd.h>

#include <cctype>

namespace perdure::site {
namespace {

/// A colon before just two digits, and after another, is more likely in a time of day.
bool names_a_host(std::string_view first_name) {
  if (first_name.starts_with("\\\\")) return true;
  const std::size_t colon = first_name.find(':');
  if (colon == std::string_view::npos || colon == 0) return false;
  const auto is_digit_at = [&](std::size_t at) {
    return at < first_name.size() && std::isdigit(static_cast<unsigned char>(first_name[at])) != 0;
  };
  const bool is_time = is_digit_at(colon - 1) && is_digit_at(colon + 1) && is_digit_at(colon + 2) &&
                       !is_digit_at(colon + 3);
  return first_name.substr(0, colon).contains('@') || first_name.starts_with('[') || !is_time;
}

}  // namespace

Result<> check_is_local_path(const Path& typed) {
  if (typed.empty() || typed.is_absolute()) return {};
  const std::string first_name = *typed.begin();
  // The rest of a URL may hold a password.
  if (names_a_host(first_name)) {
    return fail(EINVAL,
                "it looks like a URL or a path on another machine, and only this machine's paths "
                "can be used. Mount that place, or copy there afterwards. For a local name with a "
                "colon, put ./ before it");
  }
  if (typed.native() == "-")
    return fail(EINVAL, "'-' is no stream here; write ./- for a file or folder of that name");
  if (first_name == "~" && ::access("~", F_OK) != 0)
    return fail(EINVAL, "only a shell expands ~, and not after =; write the path in full");
  return {};
}

}  // namespace perdure::site
