#include "site/config/locate.h"

#include <unistd.h>

#include "host/dots.h"
#include "site/config/layout.h"
#include "site/config/local_path.h"
#include "site/config/site_file.h"
#include "site/identity/part_folder.h"
#include "site/identity/site_disk.h"
#include "site/identity/twin.h"
#include "site/lifecycle/intent.h"
#include "site/lifecycle/start.h"

namespace perdure::site {
namespace {

Path from_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

bool is_missing(const Path& file) { return ::access(file.c_str(), F_OK) != 0 && errno == ENOENT; }

}  // namespace

bool Location::is_personal() const {
  return file.empty() && dir.empty() && from_environment("PERDURE_DIR").empty();
}

Result<Path> Location::site_file() const {
  Path path = file;
  if (path.empty()) {
    Path folder = dir.empty() ? from_environment("PERDURE_DIR") : dir;
    if (is_personal() && std::getenv("PERDURE_DIR") != nullptr) {
      return fail(EINVAL,
                  "PERDURE_DIR is empty; name a site in it, or unset it for your personal site");
    }
    if (const Result<> local = check_is_local_path(folder); !local && dir.empty())
      return fail(EINVAL, "PERDURE_DIR: {}", local.error().message);
    if (is_personal()) folder = TRY(state_folder()) / "perdure";
    path = folder / site_file_name;
  }
  std::error_code error;
  const Path absolute = std::filesystem::absolute(path, error);
  if (error) return fail(error.value(), "cannot find {}: {}", path.string(), error.message());
  return host::without_dots(absolute);
}

Result<Site> find_site(const Location& location) {
  const Path file = TRY(location.site_file());
  if (is_missing(file)) {
    TRY(check_is_restored(file.parent_path()));
    TRY(check_disk_is_mounted(file));
    return fail(ENOENT,
                "there is no site at {}; make one with `perdure up`, or name another with --dir",
                file.string());
  }
  return read_whole_site(file);
}

Result<Site> ensure_site(const Location& location) {
  const bool may_make = location.file.empty() && location.dir.empty();
  Site site = TRY(may_make ? read_or_make_site(TRY(location.site_file()), personal_shape)
                           : find_site(location));
  if (site.personal) TRY(start_parts(site, site.parts, {}));
  TRY(check_takes_commands(site));
  return site;
}

Result<> check_takes_commands(const Site& site) {
  // Every command talks to one of these first, and a site may have thousands of servers.
  for (const Kind kind : {Kind::node, Kind::names}) {
    TRY(check_no_other_release_runs(site.parts_of(kind)));
  }
  return check_no_twin_runs(site, Purpose::command);
}

}  // namespace perdure::site
