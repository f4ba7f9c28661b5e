#include "cli/private_files.h"

#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <boost/url.hpp>
#include <regex>
#include <set>

#include "base/text.h"
#include "host/private_links.h"

namespace perdure::cli {
namespace {

/// What each match of `pattern` captures.
std::vector<std::string> captures(const std::string& text, const std::regex& pattern) {
  std::vector<std::string> found;
  for (std::sregex_iterator match(text.begin(), text.end(), pattern), end; match != end; ++match) {
    found.push_back(match->str(1) + match->str(2));
  }
  return found;
}

}  // namespace

std::vector<Path> secret_files(site::Kind kind, const std::string& url) {
  std::vector<Path> files;
  const std::regex in_url(R"((?:passfile|sslkey|[?&]key|[?&]cert) *= *(?:'([^']*)'|([^&'\s]+)))");
  for (const std::string& name : captures(url, in_url)) {
    const auto encoded = boost::urls::make_pct_string_view(name);
    files.emplace_back(url.contains("://") && encoded ? encoded->decode() : name);
  }
  if (kind == site::Kind::queue) return files;

  const char* home = std::getenv("HOME");
  const passwd* user = ::getpwuid(::geteuid());
  if (home == nullptr && user != nullptr) home = user->pw_dir;
  std::vector<Path> services;
  if (const char* file = std::getenv("PGSERVICEFILE")) services.emplace_back(file);
  if (const char* folder = std::getenv("PGSYSCONFDIR")) {
    services.push_back(Path(folder) / "pg_service.conf");
  }
  for (const char* variable : {"PGPASSFILE", "PGSSLKEY"}) {
    if (const char* file = std::getenv(variable)) files.emplace_back(file);
  }
  if (home != nullptr) {
    services.push_back(Path(home) / ".pg_service.conf");
    files.insert(files.end(), {Path(home) / ".pgpass", Path(home) / ".postgresql/postgresql.key"});
  }
  const std::regex in_service(R"((?:passfile|sslkey)=(.*\S))");
  for (const Path& service : services) {
    files.push_back(service);
    std::ranges::copy(captures(read_file(service).value_or(""), in_service),
                      std::back_inserter(files));
  }
  return files;
}

std::vector<Path> secret_files(const site::Site& site) {
  std::set<Path> files;
  for (const site::Part& part : site.parts) {
    if (part.entrance && !part.entrance->private_key.empty())
      files.insert(part.entrance->private_key);
    std::string url = part.kind == site::Kind::proxy ? part.upstream : part.database;
    if (url.empty()) continue;
    if (url.starts_with(site::url_file_prefix)) {
      const Path file = site.file.parent_path() / url.substr(site::url_file_prefix.size());
      files.insert(file);
      // Not every machine has it.
      url = read_settings(file).value_or("");
    }
    std::error_code error;
    for (const Path& file : secret_files(part.kind, url)) {
      if (Path whole = std::filesystem::absolute(file, error); !error)
        files.insert(std::move(whole));
    }
  }
  return {files.begin(), files.end()};
}

std::vector<Path> private_paths(const site::Site& site, const site::Machine& machine) {
  std::vector<Path> paths = site.private_paths(machine);
  std::ranges::move(host::with_real_paths(secret_files(site)), std::back_inserter(paths));
  return paths;
}

}  // namespace perdure::cli
