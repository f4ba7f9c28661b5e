#pragma once

#include <atomic>
#include <optional>

#include "io/timer.h"
#include "site/identity/id_poll.h"
#include "store/identity.h"

namespace perdure::site {

/// Decides which site a node's empty store may join, and keeps the node's manifest and site.toml up
/// with the store's ID.
class NodeIdentity {
 public:
  /// `held` is `site_of_folder`.
  NodeIdentity(const PartContext& context, SiteId held);

  /// Any thread may ask.
  [[nodiscard]] SiteId id() const { return id_; }

  /// For store::Options::may_join.
  Result<> may_join(const store::SiteMark& site, store::Sponsor sponsor);

 private:
  Result<> check_sponsor(SiteId offered, store::Sponsor sponsor);
  void take(SiteId id);
  void look();
  void poll();

  const PartContext& context_;
  std::atomic<SiteId> id_;
  /// site.toml has had the store's ID since this node started, or cannot be given it.
  bool is_recorded_;
  std::optional<IdPoll> poll_;
  /// What the last poll gave.
  std::optional<SiteId> polled_;
  io::Timer next_look_;
};

}  // namespace perdure::site
