#include "site/identity/old_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "names/bindings.h"
#include "names/replica/recall.h"

namespace perdure::site {
namespace {

using Entries = std::vector<names::Entry>;

constexpr Duration retry_pause = 50ms;

std::set<std::string> volumes_in(const Entries& entries) {
  std::set<std::string> volumes;
  for (const names::Entry& entry : entries) {
    volumes.insert(entry.volume());
    volumes.insert(entry.former_volumes().begin(), entry.former_volumes().end());
  }
  volumes.erase("");
  return volumes;
}

Entries await_bindings(const Context& context, SiteId site) {
  Entries recalled;
  const names::Recall recall(
      *context.loop, *context.network, context.site.addresses_of(Kind::node),
      [&](const names::Batch& batch) {
        recalled.insert(recalled.end(), batch.entries().begin(), batch.entries().end());
      },
      [site] { return site; });
  std::optional<Result<Entries>> stored;
  const auto control = context.control_store();
  for (bool is_asking = false, has_complained = false;; context.run_for(retry_pause)) {
    if (stored && *stored && (!(*stored)->empty() || recall.is_done())) {
      return (*stored)->empty() ? recalled : **stored;
    }
    if (recall.is_done() && !recalled.empty()) return recalled;
    if (stored && !*stored && !std::exchange(has_complained, true)) {
      spdlog::warn("the table of names has no ID yet, and waits for the control store: {}",
                   stored->error().message);
    }
    if (std::exchange(is_asking, true)) continue;
    names::list_bindings(*control, [&](Result<Entries> bindings) {
      stored = std::move(bindings);
      is_asking = false;
    });
  }
}

}  // namespace

bool is_old_table_foreign(const Context& context, SiteId site, const Entries& table) {
  const std::set<std::string> ours = volumes_in(await_bindings(context, site));
  return !ours.empty() && std::ranges::none_of(volumes_in(table), [&](const std::string& volume) {
    return ours.contains(volume);
  });
}

}  // namespace perdure::site
