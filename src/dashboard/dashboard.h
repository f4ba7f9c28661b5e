#pragma once

#include <memory>

#include "site/config/site_watch.h"
#include "site/context.h"
#include "web/server.h"

namespace perdure::dashboard {

/// Serves a site's live page, and the JSON behind it. It only ever reads.
///
/// Any user of the machine, and any durable program, can reach a loopback port. So the page's files
/// are open to all, but whatever it says of the site needs the token.
class Dashboard {
 public:
  struct Options {
    /// Empty lets anybody in.
    std::string token;
    /// Names by which browsers may reach it, besides its address and "localhost".
    std::vector<std::string> hosts;
  };

  Dashboard(const site::Context& context, Fd listener, Options options);
  ~Dashboard();

 private:
  /// All that follows from one version of site.toml.
  struct View;

  void follow_site_file();
  void rebuild_view(site::Site listed, std::vector<site::Part> unlisted_nodes);
  void accept();
  void serve(const web::Request& request, const web::Respond& respond);

  const site::Context& context_;
  std::string token_;
  site::SiteWatch site_file_;
  web::Server web_;
  std::unique_ptr<View> view_;
  Fd listener_;
  Hold listening_;
  Hold timer_;
};

}  // namespace perdure::dashboard
