#include "site/identity/names_identity.h"

#include "legacy/site/old_table.h"
#include "site/identity/id_poll.h"
#include "site/identity/manifest.h"

namespace perdure::site {
namespace {

SiteId await_id(const Context& context) {
  std::optional<IdPoll> poll;
  return *context.wait_for<SiteId>([&](auto done) { poll.emplace(context, done); });
}

}  // namespace

Result<names::Cached> open_own_table(const PartContext& context, SiteId recorded) {
  const Path file = context.part.dir() / names::replica_cache_name;
  const SiteId held = TRY(site_of_folder(context.part));
  context.service->tell_site(held,
                             held == SiteId{} && TRY(names::open_cache(file)).entries.empty());

  const SiteId id = held != SiteId{} && held == recorded ? held : await_id(context);
  names::Cached cached = TRY(names::open_cache(file, [id] { return id; }));
  if (cached.lacked_site && !cached.entries.empty()) {
    if (is_old_table_foreign(context, id, cached.entries)) {
      TRY(names::set_cache_aside(file, {}));
      cached.entries.clear();
    }
    // So it is checked only once. A failure shows again at the next save.
    std::ignore = cached.save(cached.entries);
  }
  stamp_folder(context.part, id);
  context.service->tell_site(id, false);
  return cached;
}

}  // namespace perdure::site
