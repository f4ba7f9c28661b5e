#pragma once

#include <memory>

#include "base/site_id.h"
#include "site/context.h"

namespace perdure::site {

/// Tells a coordinator whose nodes are all empty whether the site is new. It is not if the control
/// store or a names replica remembers it. The nodes' disks may then just not be mounted, and the
/// servers would fence the low ballots of new shards.
class FoundingCheck {
 public:
  FoundingCheck(const Context& context, control::Store& control)
      : context_(context), control_(control) {}

  /// For coordinator::Coordinator::Options::may_found.
  void check(control::Done<void> done);

 private:
  const Context& context_;
  control::Store& control_;
  /// Made when it is first needed.
  std::unique_ptr<io::Worker> worker_;
  Lifetime lifetime_;
};

/// The ID of a site whose nodes are all empty, from site.toml or else a names replica, or 0.
[[nodiscard]] SiteId remembered_id(const Context& context);

}  // namespace perdure::site
