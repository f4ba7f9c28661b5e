#pragma once

#include <deque>
#include <utility>

#include "io/timer.h"
#include "kit/core/front.h"
#include "kit/core/leases.h"
#include "kit/core/record_sender.h"
#include "volumes/position_log.h"

namespace perdure::metrics {
class Page;
}  // namespace perdure::metrics

namespace perdure::kit {

/// Replies on their way to the Front. They leave in order, once the volume's shard has committed
/// the position or the records that they depend on, and has confirmed this incarnation. Later
/// batches run meanwhile. Only early replies overtake others.
class Outlet {
 public:
  /// With neither a `log` nor `records`, nothing waits. It alone advances `lineage`, which every
  /// message shows.
  Outlet(io::Loop& loop, Front& front, Lineage& lineage, volumes::PositionLog* log,
         RecordSender* records)
      : loop_(loop),
        front_(front),
        lineage_(lineage),
        log_(log),
        records_(records),
        synced_(lineage.current().commit()) {}

  /// Empties `replies`, which depend on no more than the last position that was synced.
  void add(Replies& replies);
  /// The same for replies that depend on no record in flight. Under a lease they leave at once.
  void add_early(Replies& replies);
  void on_synced(std::uint64_t position) { synced_ = position; }
  /// Sends all that may leave. Call it after `add`, and when the log has made progress.
  void send(Front::Haste haste = Front::Haste::usual);
  /// No batch runs for now, because of a flush or of the shard. Callers are told as of replies that
  /// are held, so that their timeouts stand still, until it has lasted so long that a disk must
  /// hang.
  void set_paused(bool is_paused);
  /// No batch should begin. Credit bounds the count of calls, but not the size of their replies.
  [[nodiscard]] bool is_full() const;
  /// How long clients have waited in vain for the shard, in all. Nodes cannot renew standing
  /// leases meanwhile, so those are extended by it.
  [[nodiscard]] Duration time_stalled() const { return time_stalled_; }
  /// The latest long wait for one commit of a shard that did answer, up to the last look.
  [[nodiscard]] std::pair<Instant, Instant> slow_commit() const { return slow_commit_; }
  /// Appends those since the last call, one for each position.
  void move_departures_to(std::vector<Departure>& departures);
  /// Why replies have waited for over a few seconds. Empty if none has.
  [[nodiscard]] std::string trouble() const;
  /// Adds how long answers have waited here.
  void report(metrics::Page& page) const;

 private:
  /// What some replies depend on.
  struct Basis {
    std::uint64_t position = 0;
    std::uint64_t record = 0;
    Instant made_at;
  };
  struct Held {
    Replies replies;
    Basis basis;
    Instant since;
  };

  /// For replies that are made now.
  Basis prepare();
  [[nodiscard]] bool allows(const Basis& basis) const;
  void pass(Replies& replies, std::uint64_t position);
  /// Passes on those that are held and may leave.
  void release();
  void look_at_held();
  [[nodiscard]] bool is_shard_only_slow();

  io::Loop& loop_;
  Front& front_;
  Lineage& lineage_;
  volumes::PositionLog* log_;
  RecordSender* records_;
  std::uint64_t synced_;
  std::deque<Held> held_;
  std::vector<Departure> departures_;
  /// How many of those, from the first, must leave before any more early replies do.
  std::size_t held_before_early_ = 0;
  std::size_t held_bytes_ = 0;
  std::size_t answers_held_ = 0;
  std::chrono::duration<double> time_held_{};
  Duration time_stalled_{};
  int looks_in_vain_ = 0;
  int looks_at_slow_shard_ = 0;
  std::pair<Instant, Instant> slow_commit_;
  std::optional<Instant> paused_at_;
  /// Runs from the last reply that left, while any is held or it is paused.
  io::Timer look_{loop_, [this] { look_at_held(); }};
};

}  // namespace perdure::kit
