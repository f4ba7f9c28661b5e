#pragma once

#include "dashboard/json.h"
#include "dashboard/overview.h"
#include "dashboard/stuck_times.h"
#include "dashboard/work_list.h"
#include "health/holdings.h"
#include "remote/client.h"
#include "web/target.h"

namespace perdure::dashboard {

/// Pages of the site's processes. Listing them all is the one dear question that the dashboard puts
/// to nodes. So it is asked only while somebody looks, less often the more processes there are, and
/// once for all viewers, pages and filters.
class ProcessList {
 public:
  ProcessList(const site::Context& context, const site::Site& site, remote::Client& client,
              const Overview& overview, WorkList& work);
  /// Goes on from what was seen before site.toml changed.
  void inherit(const ProcessList& earlier) { stuck_times_ = earlier.stuck_times_; }

  /// Its parameters are `match`, `state` (or "stuck"), `node`, `sort` and `page`.
  void list(const web::Target& target, const Answer& answer);
  /// Adds to what a node has just said of one process all that its row would have.
  void complete(remote::ProcessInfo& process);

 private:
  [[nodiscard]] Duration freshness() const;
  /// While any process is stuck, it asks for just those, even if nobody looks.
  void watch_stuck();
  void refresh();
  void add_ownerless(remote::Census census, const remote::NodeReplies& replies);
  void add_lock_holders(remote::Census census);
  void show(remote::Census census);
  [[nodiscard]] Json page_for(const web::Target& target) const;

  const site::Context& context_;
  const site::Site& site_;
  io::Loop& loop_;
  remote::Client& client_;
  const Overview& overview_;
  WorkList& work_;
  StuckTimes stuck_times_;
  Hold stuck_timer_;
  std::optional<health::HoldingsInquiry> inquiry_;
  /// In order of name.
  remote::Census census_;
  Instant taken_at_;
  bool is_refreshing_ = false;
  std::vector<std::pair<web::Target, Answer>> waiting_;
};

}  // namespace perdure::dashboard
