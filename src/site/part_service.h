#pragma once

#include <list>
#include <optional>

#include "base/site_id.h"
#include "io/loop.h"
#include "io/network.h"
#include "net/key_ring.h"
#include "site/part.pb.h"

namespace perdure::site {

/// A release that drops a version of any service raises this one too.
inline constexpr std::string_view part_service = "site.part/5";

/// A part's side of part.proto: it tells its version and its keys, and takes new ones.
class PartService {
 public:
  struct Options {
    std::string name;
    Path key_file;
    net::KeyRing keys;
    /// For etcd, which holds those that it was started with.
    std::optional<net::KeyIds> fixed_keys;
    /// Optional: called after each reply that followed a request with keys.
    std::function<void()> on_keys_taken;
  };

  PartService(io::Loop& loop, io::Port& port, Options options);

  /// What a names replica says of its folder.
  void tell_site(SiteId site, bool is_empty) {
    site_ = site;
    is_empty_ = is_empty;
  }

 private:
  void accept(std::unique_ptr<io::Link> link);
  void on_request(const std::shared_ptr<io::Link>& link, std::string_view bytes);
  void reply(io::Link& link, const std::string& error) const;

  io::Loop& loop_;
  Options options_;
  SiteId site_;
  bool is_empty_ = false;
  std::list<std::shared_ptr<io::Link>> callers_;
  /// Made when it is first needed, so that a part has no thread for this until then.
  std::unique_ptr<io::Worker> saver_;
  Hold serving_;
};

}  // namespace perdure::site
