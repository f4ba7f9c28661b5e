#pragma once

#include "site/site.h"

namespace perdure::site {

/// The size of a site on one host.
struct Shape {
  int nodes = 1;
  int racks = 1;
  /// The nodes share one machine, so each shard has one replica.
  bool is_one_machine = false;
  int storage = 1;
  int queue = 1;
  int ledger = 1;
  int gateway = 0;
  /// The first gateway's. With 0, the gateways' ports follow the machines'.
  std::uint16_t gateway_port = 0;
  bool audit = false;
  /// storage-0 serves "/", and `run` may start the site.
  bool personal = false;
  /// For all the servers of a kind: see Part::database.
  std::string postgres;
  std::string redis;
  /// Empty, or Part::upstream for one proxy.
  std::string proxy;
  /// See Site::pinned.
  std::optional<std::vector<std::string>> pinned;
};

inline const Shape personal_shape{.queue = 0, .ledger = 0, .personal = true};

/// The nodes, racks and servers are dealt out over the machines. Three machines or more get three
/// each of names, etcd and coordinators; one gets no etcd.
Site lay_out(const Shape& shape, const Path& file, std::uint16_t first_port);

/// Reads the site, first writing one of this shape on free ports if there is none. Of several
/// callers at once, all get the same site.
Result<Site> read_or_make_site(const Path& file, const Shape& shape);

}  // namespace perdure::site
