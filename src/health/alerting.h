#pragma once

#include "health/examiner.h"
#include "site/config/site_watch.h"

namespace perdure::health {

/// Lets a part put the site's problems among its metrics. It examines the site only when it is
/// scraped, so a site that nobody monitors pays nothing.
class Alerting {
 public:
  explicit Alerting(const site::PartContext& context)
      : context_(context), site_file_(context.site.file), site_(context.site) {}

  /// Adds the problems and the servers' copies to the page, and passes it on.
  void report(metrics::Page page, std::function<void(const metrics::Page&)> done);

 private:
  const site::PartContext& context_;
  site::SiteWatch site_file_;
  site::Site site_;
  std::optional<Examiner> examiner_;
  Examiner::Findings latest_;
  Instant examined_at_;
  Hold idle_timer_;
};

}  // namespace perdure::health
