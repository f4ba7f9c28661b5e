#pragma once

#include <functional>
#include <map>
#include <string_view>

#include "control/etcd/gateway.h"
#include "site/config/site_watch.h"
#include "site/context.h"
#include "site/etcd/membership.h"

namespace perdure::site {

/// Checks a running member of etcd against site.toml and the other members, which etcd does not.
///
/// It removes members that site.toml lacks and that have been silent for `repair_after_s`, and
/// gives a lone member its new address. It finds out if the member is of another cluster than the
/// rest, if its disk has changed its data, or if its cluster has lost its quorum for good.
class Review {
 public:
  Review(const Context& context, const Part& member);

  /// Blocks until the member's data is of no more use, and says why. It calls `on_answer` in each
  /// round in which the member answers.
  std::string_view run(const std::function<void()>& on_answer);

 private:
  Result<std::string> ask(control::Gateway& door, const EtcdRequest& request) const;
  void update_own_address(const EtcdMember& self);
  void remove_unlisted(const EtcdMembers& members);
  [[nodiscard]] bool is_outvoted(const EtcdMembers& members, bool has_quorum) const;
  bool is_damaged();
  [[nodiscard]] Census take_census(const EtcdMembers& members) const;
  bool is_stranded(const EtcdMembers& members);

  const Context& context_;
  const Part& member_;
  Site site_;
  SiteWatch watch_;
  /// To the member's own two doors.
  control::Gateway clients_;
  control::Gateway peers_;
  /// By ID, the unlisted members that were silent in the last round.
  std::map<std::string, Instant> silent_since_;
  Instant next_comparison_;
  /// The outlook of the last round, and since when every round has had it.
  Outlook outlook_ = Outlook::keep_data;
  Instant outlook_since_;
};

}  // namespace perdure::site
