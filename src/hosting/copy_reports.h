#pragma once

#include <algorithm>
#include <map>

#include "hosting/committed_log.h"

namespace perdure::hosting {

/// The last record that the member's disk has, in the copy or in its spool.
[[nodiscard]] inline std::uint64_t synced(const volumes::CopyState& copy) {
  return std::max(copy.flushed(), copy.spooled());
}

/// What the members of a shard that are in touch have last said of their copies.
class CopyReports {
 public:
  void update(const std::map<NodeId, store::Bytes>& notes);

  [[nodiscard]] bool is_in_touch(NodeId node) const { return members_.contains(node); }
  [[nodiscard]] bool lacks_inodes(NodeId node) const {
    return is_in_touch(node) && members_.at(node).lacks_inodes;
  }
  /// Its phase is UNKNOWN if the node has said nothing of it.
  [[nodiscard]] const volumes::CopyState& of(NodeId node, VolumeId volume) const;
  /// Whether that node's copy is whole, and meets the log.
  [[nodiscard]] bool can_serve(NodeId node, VolumeId volume, const CommittedLog& log) const;
  /// Each CopyState.awaited_mark.
  [[nodiscard]] std::vector<std::uint64_t> awaited_marks() const;

  /// The record of the latest digest that a copy has taken.
  [[nodiscard]] std::uint64_t latest_digest(VolumeId volume) const;
  /// Whether more copies agree on another digest than on that node's.
  [[nodiscard]] bool is_odd_one(NodeId node, VolumeId volume) const;

 private:
  struct Member {
    store::Bytes note;
    bool lacks_inodes = false;
    std::map<VolumeId, volumes::CopyState> copies;
  };

  std::map<NodeId, Member> members_;
};

}  // namespace perdure::hosting
