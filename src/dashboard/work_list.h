#pragma once

#include "dashboard/json.h"
#include "health/work.h"
#include "web/target.h"

namespace perdure::dashboard {

/// Pages of the site's queues and taken jobs. The servers are asked for each list only while
/// somebody looks at it, less often the longer it is, and once for all viewers. Nothing waits for
/// them: until a list has come, it is empty and its page says so.
class WorkList {
 public:
  WorkList(const site::Context& context, const site::Site& site);

  /// Their parameters are `match`, `sort` and `page`. The second also takes `taker`.
  [[nodiscard]] Json queues(const web::Target& target);
  [[nodiscard]] Json jobs(const web::Target& target);
  /// It lasts until the next return to the loop.
  [[nodiscard]] const health::Work& latest_jobs() { return look_at(jobs_).work; }

 private:
  struct Source {
    metrics::Query query;
    std::optional<health::WorkSurvey> survey;
    health::Work work;
    std::optional<Instant> taken_at;
    bool is_refreshing = false;
  };

  const Source& look_at(Source& source);

  const site::Context& context_;
  const site::Site& site_;
  Source queues_;
  Source jobs_;
};

}  // namespace perdure::dashboard
