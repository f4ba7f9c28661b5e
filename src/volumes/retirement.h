#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "volumes/shard_link.h"

namespace perdure::volumes {

/// Retires volumes in their shards, or only checks that it could. It waits for as long as it
/// exists.
class Retirement {
 public:
  enum class Mode { check, retire };

  /// `done` is posted once no server of these volumes can answer any more, and may destroy it.
  Retirement(io::Loop& loop, io::Network& network, const std::shared_ptr<const Layout>& layout,
             const std::vector<VolumeId>& volumes, Mode mode, Task done);

  /// What it waits for.
  [[nodiscard]] std::string trouble() const;

 private:
  struct Errand {
    std::optional<ShardLink> link;
    bool is_done = false;
  };

  void finish_if_done();

  io::Loop& loop_;
  std::list<Errand> errands_;
  Task done_;
  Lifetime lifetime_;
};

[[nodiscard]] std::vector<VolumeId> former_volumes_of(const names::Entry& entry);

}  // namespace perdure::volumes
