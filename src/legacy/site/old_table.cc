#include "legacy/site/old_table.h"

#include <spdlog/spdlog.h>

#include "names/bindings.h"
#include "names/replica/recall.h"
#include "names/table.h"

namespace perdure::site {
namespace {

using Entries = std::vector<names::Entry>;

constexpr Duration retry_pause = 50ms;

Entries await_bindings(const Context& context, SiteId site, const Entries& table) {
  Entries recalled;
  bool is_vouched_for = false;
  const names::Recall recall(
      *context.loop, *context.network, context.site.addresses_of(Kind::node),
      [&](const names::Batch& batch) {
        recalled.insert(recalled.end(), batch.entries().begin(), batch.entries().end());
        is_vouched_for |= site != SiteId{} && SiteId{batch.site()} == site &&
                          share_a_volume({batch.entries().begin(), batch.entries().end()}, table);
      },
      [site] { return site; });
  std::optional<Result<Entries>> stored;
  const auto control = context.control_store();
  for (bool is_asking = false, has_complained = false;; context.run_for(retry_pause)) {
    if (stored && *stored && (!(*stored)->empty() || recall.is_done())) {
      return (*stored)->empty() ? recalled : **stored;
    }
    // Most nodes may be gone for good, so one that has the site's ID may speak for the table.
    if (is_vouched_for || (recall.is_done() && !recalled.empty())) return recalled;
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
  const Entries ours = await_bindings(context, site, table);
  const bool has_volumes = share_a_volume(ours, ours);
  return has_volumes && !share_a_volume(ours, table);
}

}  // namespace perdure::site
