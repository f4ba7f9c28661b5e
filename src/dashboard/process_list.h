#pragma once

#include "dashboard/json.h"
#include "remote/client.h"
#include "web/target.h"

namespace perdure::dashboard {

/// Pages of the site's processes. Listing them all is the one dear question that the dashboard puts
/// to nodes. So it is asked only while somebody looks, less often the more processes there are, and
/// once for all viewers, pages and filters.
class ProcessList {
 public:
  ProcessList(io::Loop& loop, remote::Client& client) : loop_(loop), client_(client) {}

  /// Its parameters are `match`, `state` (or "stuck"), `node`, `sort` and `page`.
  void list(const web::Target& target, const Answer& answer);

 private:
  void refresh();
  void add_ownerless(remote::Census census, const remote::NodeReplies& replies);
  void show(remote::Census census);
  [[nodiscard]] Json page_for(const web::Target& target) const;

  io::Loop& loop_;
  remote::Client& client_;
  /// In order of name.
  remote::Census census_;
  Instant taken_at_;
  bool is_refreshing_ = false;
  std::vector<std::pair<web::Target, Answer>> waiting_;
};

}  // namespace perdure::dashboard
