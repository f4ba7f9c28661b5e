#pragma once

#include <functional>
#include <list>

#include "metrics/page.h"
#include "site/config/site_watch.h"
#include "site/context.h"
#include "site/monitoring/drift.h"
#include "web/server.h"

namespace perdure::site {

/// Serves a part's metrics on the port that it has anyway, so that they cost no thread, no socket
/// and no time until somebody asks. Holders of the site's key ask for "metrics/2". Plain HTTP gets
/// /metrics, but only from this machine and from those that `metrics_from` lists.
class Exporter {
 public:
  struct Sources {
    std::function<void(metrics::Page&)> report;
    /// Optional: makes the JSON for /metrics/targets, and passes it on.
    std::function<void(std::function<void(std::string)>)> targets;
    /// Optional: adds to the page for /metrics what takes time to find, and passes it on.
    std::function<void(metrics::Page, std::function<void(const metrics::Page&)>)> complete;
    /// It is a replicated server, whose node reports on site.toml.
    bool is_hosted = false;
  };

  Exporter(const Context& context, io::Port& port, const Part& part, Sources sources);

 private:
  [[nodiscard]] metrics::Page page(metrics::Page::Reader reader, metrics::Query query);
  void on_link(std::unique_ptr<io::Link> link);
  void on_plain_caller(Fd socket);
  [[nodiscard]] bool may_read(const std::string& peer);
  void answer(const web::Target& target, const web::Respond& respond);

  std::string name_;
  Path folder_;
  Sources sources_;
  Duration started_at_;
  DriftWatch drift_;
  SiteWatch site_file_;
  std::vector<web::Subnet> readers_;
  bool has_warned_ = false;
  web::Server web_;
  std::list<std::unique_ptr<io::Link>> links_;
  Hold serving_;
  Hold diverting_;
};

}  // namespace perdure::site
