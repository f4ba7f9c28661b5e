#include "site/config/site_watch.h"

#include <spdlog/spdlog.h>

#include "site/config/site_file.h"

namespace perdure::site {

std::optional<Site> SiteWatch::look() {
  std::error_code ignored;
  const auto stamp = std::filesystem::last_write_time(file_, ignored);
  if (std::exchange(seen_, stamp) == stamp) return std::nullopt;
  Result<Site> site = read_site(file_);
  if (site) return std::move(*site);
  spdlog::warn("keeping to the earlier site.toml: {}", site.error().message);
  return std::nullopt;
}

}  // namespace perdure::site
