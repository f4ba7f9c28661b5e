#pragma once

#include <deque>
#include <map>

#include "base/id.h"
#include "io/loop.h"

namespace perdure::store {

/// Bounds the bytes that are under way by those that were finished lately, and a few more. So work
/// takes little more than `Limits::span` from its beginning to its end, however slow the machines
/// are, and the rest waits where it can still be put in order. Windows that feed the same slow disk
/// come to share it in proportion to their extra bytes.
///
/// Work that stops, as for want of a quorum, holds up its own shard and no other.
class Window {
 public:
  struct Limits {
    Duration span;
    std::size_t extra_bytes = 0;
    std::size_t bytes_max = 0;
    /// Work that another shard's has overtaken waits for its own replicas, and not for anything
    /// that the shards share. If this is set, it then counts only towards `bytes_max`.
    bool excuses_overtaken = false;
    /// The extra bytes are at least this part of the finished ones. Work may then take that part of
    /// a span longer, however much of it there is.
    double extra_share = 0;
  };
  using Ticket = std::uint64_t;

  Window(const io::Loop& loop, Limits limits) : loop_(loop), limits_(limits) {}

  /// Multiplies its extra bytes.
  void set_weight(double weight) { weight_ = weight; }
  [[nodiscard]] std::size_t size() const;
  /// Within the last span.
  [[nodiscard]] std::size_t finished_bytes() const { return finished_bytes_; }
  [[nodiscard]] bool has_room() const {
    return charged_bytes_ - overtaken_bytes_ < size() && charged_bytes_ < limits_.bytes_max;
  }
  [[nodiscard]] std::size_t charged_bytes() const { return charged_bytes_; }
  /// Whether some of its work has stopped, so that no more should begin.
  [[nodiscard]] bool is_stuck(ShardId shard) const { return stuck_.contains(shard); }

  /// Begins some work, or changes its charge.
  void charge(Ticket ticket, ShardId shard, std::size_t bytes);
  /// Some work has got this much further.
  void on_progress(Ticket ticket, std::size_t bytes);
  /// It does nothing if there is no such charge.
  void release(Ticket ticket);
  /// Call it a few times a second while there is work.
  void review();

 private:
  struct Charge {
    ShardId shard;
    std::size_t bytes = 0;
    Instant moved;
    bool is_stuck = false;
    bool is_overtaken = false;
  };

  void note_overtaken_by(const Charge& finished);
  /// It no longer counts.
  void discharge(const Charge& charge);

  const io::Loop& loop_;
  Limits limits_;
  double weight_ = 1;
  std::map<Ticket, Charge> charges_;
  /// Of the charges that are not stuck.
  std::size_t charged_bytes_ = 0;
  std::size_t overtaken_bytes_ = 0;
  /// How many stuck charges each shard has.
  std::map<ShardId, int> stuck_;
  std::deque<std::pair<Instant, std::size_t>> finished_;
  std::size_t finished_bytes_ = 0;
};

}  // namespace perdure::store
