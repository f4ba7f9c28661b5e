#pragma once

#include <deque>
#include <optional>

#include "store/log/log.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// Copies another member's log into ours: the owner's, or a better one for a proof or an election.
///
/// Our entries give way only where they conflict with the log of the ballot that we have promised,
/// or with a better log. Either holds every entry that we were ever counted for. An entry is taken
/// only once its blobs are stored.
class Intake {
 public:
  Intake(Log& log, Shelf& shelf, Mesh& mesh) : log_(log), shelf_(shelf), mesh_(mesh) {}

  [[nodiscard]] std::optional<NodeId> source() const { return source_; }
  [[nodiscard]] bool waits_for_blobs() const { return !queue_.empty(); }

  /// Drops what has not been taken, and asks `source` for its log.
  void start(NodeId source);
  void stop();

  /// Our promise must already be as high as any ballot in the slice.
  void on_slice(NodeId from, wire::Slice slice);
  /// Takes what it can, and returns whether it took anything. It stops at the end of the feed, and
  /// at a slice that it may not take.
  bool step();

 private:
  enum class Outcome { taken, waiting, refused };

  Outcome take_entry(wire::Slice& slice);
  void send_fetch(std::size_t credit_bytes, std::optional<Position> head);

  Log& log_;
  Shelf& shelf_;
  Mesh& mesh_;
  std::optional<NodeId> source_;
  std::uint64_t ticket_ = 0;
  std::size_t taken_bytes_ = 0;
  /// The blobs of its entries are retained, from the first slice's `next_entry_` on.
  std::deque<wire::Slice> queue_;
  int next_entry_ = 0;
};

}  // namespace perdure::store
