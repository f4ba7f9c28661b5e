#include "site/config/passwords.h"

#include "net/key_file.h"

namespace perdure::site {
namespace {

/// As in SCHEME://USER:PASSWORD@HOST, or among libpq's keywords.
bool has_password(std::string_view url) {
  if (url.starts_with(url_file_prefix)) return false;
  if (const std::size_t scheme_end = url.find("://"); scheme_end != std::string_view::npos) {
    const std::string_view rest = url.substr(scheme_end + 3);
    if (rest.contains('@') && rest.substr(0, rest.rfind('@')).contains(':')) return true;
  }
  return url.contains("password=") || url.contains("password ");
}

}  // namespace

Result<> guard_password(const Path& file, const std::string& url) {
  return has_password(url) ? net::close_to_others(file, "password") : Result<>{};
}

Result<> guard_passwords(const Site& site) {
  for (const Part& part : site.parts) {
    TRY(guard_password(site.file, part.database));
    TRY(guard_password(site.file, part.upstream));
  }
  return {};
}

}  // namespace perdure::site
