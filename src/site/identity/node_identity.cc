#include "site/identity/node_identity.h"

#include "site/identity/lone_node.h"
#include "site/identity/manifest.h"
#include "site/identity/recorded_id.h"

namespace perdure::site {
namespace {

constexpr Duration look_period = 1s;

}  // namespace

NodeIdentity::NodeIdentity(const PartContext& context, SiteId held)
    : context_(context),
      id_(held),
      is_recorded_(id() != SiteId{} && id() == context.site.id),
      next_look_(*context.loop, [this] { look(); }) {
  stamp_folder(context.part, id());
  next_look_.set_after(0s);
}

Result<> NodeIdentity::may_join(const store::SiteMark& site, store::Sponsor sponsor) {
  const SiteId offered{site.is_sealed() ? site.id() : 0};
  TRY(check_sponsor(offered, sponsor));
  if (offered != SiteId{}) take(offered);
  return {};
}

Result<> NodeIdentity::check_sponsor(SiteId offered, store::Sponsor sponsor) {
  const Site& site = context_.site;
  const SiteId recorded = recorded_id(site);
  if (sponsor == store::Sponsor::founder) {
    if (offered == SiteId{}) return {};
    // First, or a crash would leave a store that the file refuses.
    if (recorded != SiteId{}) return record_id(site, offered);
    try_to_record_id(site, offered);
    is_recorded_ = true;
    return {};
  }
  if (recorded != SiteId{}) {
    if (offered == recorded) return {};
    return fail(EINVAL, "{} has the ID {}, and this empty node does not join site {}",
                site.file.string(), hex_of(recorded), hex_of(offered));
  }
  if (sponsor == store::Sponsor::coordinator || polled_ == offered) return {};
  poll();
  return fail(EAGAIN, "this empty node has yet to learn its site's ID");
}

void NodeIdentity::take(SiteId id) {
  id_ = id;
  stamp_folder(context_.part, id);
  note_site_of_starts(context_.site, context_.part, id);
}

void NodeIdentity::look() {
  if (is_recorded_) return;
  next_look_.set_after(look_period);
  if (id() == SiteId{}) {
    // A store of release 0.1.0 gets its ID from a coordinator.
    const SiteId stored = site_of_folder(context_.part).value_or(SiteId{});
    if (stored == SiteId{}) return;
    take(stored);
  }
  is_recorded_ = recorded_id(context_.site) == id() || !can_record_id(context_.site);
  // This folder alone proves nothing, since it may be another site's.
  if (!is_recorded_) poll();
}

void NodeIdentity::poll() {
  if (poll_) return;
  poll_.emplace(context_, [this](SiteId id) {
    polled_ = id;
    is_recorded_ |= id != SiteId{} && id == this->id();
    poll_.reset();
  });
}

}  // namespace perdure::site
