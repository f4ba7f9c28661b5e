#pragma once

#include <map>
#include <set>

#include "base/id.h"
#include "io/disk.h"
#include "io/loop.h"
#include "io/network.h"

namespace perdure::store {

/// The addresses of other nodes that this one has learnt while it ran. They are kept on the disk,
/// since the site.toml of its next start may lack them, and no restart may wait for a coordinator.
class ToldAddresses {
 public:
  /// `files` are those on `disk`.
  ToldAddresses(io::Loop& loop, io::Disk& disk, std::span<const std::string> files);

  /// Adds the address of `node` to `known`, if that lacks it and it was told before this start.
  void recall(NodeId node, std::map<NodeId, io::Address>& known);
  /// Whether it has only been recalled. The node may have moved since.
  [[nodiscard]] bool is_in_doubt(NodeId node) const { return in_doubt_.contains(node); }
  /// site.toml has it now.
  void settle(NodeId node) { in_doubt_.erase(node); }
  /// It reaches the disk soon after.
  void note(NodeId node, const io::Address& address);

 private:
  io::Loop& loop_;
  io::Disk& disk_;
  std::map<NodeId, io::Address> saved_;
  std::set<NodeId> in_doubt_;
  /// Made at the first change.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
