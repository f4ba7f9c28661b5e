#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "base/site_id.h"
#include "names/names.pb.h"
#include "names/uplinks.h"

namespace perdure::names {

/// Asks the nodes for the tables that they keep, until most of them have answered. Only they can
/// tell a new site from one that has lost its control store and every replica's cache.
class Recall {
 public:
  /// `on_batch` gets each piece of a node's table. A node of another site counts as away.
  Recall(io::Loop& loop, io::Network& network, const std::vector<io::Address>& nodes,
         std::function<void(const Batch&)> on_batch, SiteIdSource site = no_site_id);

  [[nodiscard]] bool is_done() const { return heard_.size() >= needed_; }

 private:
  void on_message(std::size_t node, std::string_view message);

  io::Loop& loop_;
  std::function<void(const Batch&)> on_batch_;
  SiteIdSource site_;
  std::size_t needed_;
  std::set<std::size_t> heard_;
  std::vector<std::unique_ptr<Uplinks>> links_;
  Lifetime lifetime_;
};

}  // namespace perdure::names
