#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "volumes/shard_link.h"

// What commands ask about replicated volumes.

namespace perdure::volumes {

/// Puts a CREATE, CONFIGURE or DESCRIBE to each owner of a volume's shard, until one answers. It
/// waits for as long as it exists.
class Inquiry {
 public:
  using Done = std::move_only_function<void(const Reply&)>;

  /// `done` may destroy it.
  Inquiry(io::Loop& loop, io::Network& network, std::shared_ptr<const Layout> layout,
          VolumeId volume, Request request, Done done);

  /// What it waits for.
  [[nodiscard]] std::string trouble() const { return link_.trouble(); }

 private:
  Request request_;
  Done done_;
  ShardLink link_;
  Lifetime lifetime_;
};

/// Asks nodes for the replicated volumes of their shards.
class Survey {
 public:
  using Done = std::move_only_function<void(std::vector<VolumeStatus>)>;

  /// `done` gets a status from each member that has answered within `patience`, and may destroy it.
  Survey(io::Loop& loop, io::Network& network, const std::vector<io::Address>& nodes,
         Duration patience, Done done);

 private:
  std::list<std::unique_ptr<io::Link>> links_;
  std::vector<VolumeStatus> found_;
  io::Timer deadline_;
};

}  // namespace perdure::volumes
