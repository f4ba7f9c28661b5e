#include "site/config/site_watch.h"

#include <spdlog/spdlog.h>

#include "io/timer.h"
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

Hold follow_nodes(io::Loop& loop, const Path& file,
                  const std::function<void(const std::map<NodeId, io::Address>&)>& take) {
  const auto timer = std::make_shared<std::optional<io::Timer>>();
  timer->emplace(loop, [&timer = *timer, file, watch = SiteWatch(file), take]() mutable {
    timer->set_after(1s);
    std::error_code ignored;
    if (!std::filesystem::exists(file, ignored)) return;
    if (const std::optional<Site> site = watch.look()) take(site->node_addresses());
  });
  (*timer)->set_after(1s);
  return Hold([timer] {});
}

}  // namespace perdure::site
