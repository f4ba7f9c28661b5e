#pragma once

#include "io/disk.h"
#include "io/loop.h"
#include "store/admin.pb.h"
#include "store/exclusions.h"

namespace perdure::store {

/// This node's copy of the exclusions. It is kept on the disk, so that a restart honours it before
/// any coordinator has spoken. Safety never rests on it.
class KeptExclusions {
 public:
  /// `files` are those on `disk`.
  KeptExclusions(io::Loop& loop, io::Disk& disk, std::span<const std::string> files);

  /// With those in quarantine, which the store treats alike.
  [[nodiscard]] const std::set<NodeId>& drained() const { return drained_; }
  [[nodiscard]] const std::set<NodeId>& retired() const { return exclusions_.retired; }
  /// Takes the request's, unless that is older, and says if it did. It takes effect at once, and
  /// reaches the disk soon after.
  bool take(const AdminRequest& request);
  void describe(AdminReply& reply) const;

 private:
  io::Loop& loop_;
  io::Disk& disk_;
  Exclusions exclusions_;
  std::set<NodeId> drained_;
  std::uint64_t saved_version_;
  /// Made at the first change.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
