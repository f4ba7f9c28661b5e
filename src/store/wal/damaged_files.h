#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/disk.h"
#include "io/loop.h"
#include "store/timing.h"

namespace perdure::store {

/// The files of a write-ahead log that a start found damaged, and set aside.
///
/// Only its peers can tell the node which shards it had. So they are kept until it has been in
/// order for long enough to have heard of them all, unless they are in the way.
class DamagedFiles {
 public:
  DamagedFiles(io::Loop& loop, io::Disk& disk, std::vector<std::string> names);

  [[nodiscard]] bool empty() const { return names_.empty() && !is_removing_; }
  /// While there are any. `is_in_order` if the node has heard of all its shards, and is refilled.
  /// True once they have been kept for long enough.
  [[nodiscard]] bool tick(bool is_in_order);
  void remove();

 private:
  io::Disk& disk_;
  std::vector<std::string> names_;
  bool is_removing_ = false;
  Ticks in_order_ = 0;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
