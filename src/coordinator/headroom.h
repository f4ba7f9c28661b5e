#pragma once

#include <map>

#include "coordinator/balance.h"
#include "coordinator/notes.h"
#include "coordinator/terrain.h"
#include "store/load.h"

namespace perdure::coordinator {

/// Which nodes must give work away, and which may take it. It goes by one figure, the **load**: how
/// long work waits at a node (store/load.h). That is held against the **mark**, which rises with
/// the median node's load.
///
/// A wait does not tell how much more a node could carry. So a taker gets little at a time, until
/// its own figures show what that did, and mistakes are undone.
///
/// Loads are unknown if a node has no size. On a site with one host all wait alike, so only a
/// node's use of more cores than its size counts.
class Headroom {
 public:
  /// The site `is_settling` while every core is full, as after a restart.
  void observe(const Survey& survey, const Terrain& terrain, const Census& census, bool is_settling,
               Instant now);

  /// Its load has been past the mark for some seconds.
  [[nodiscard]] bool is_short(NodeId node) const { return short_for(node).has_value(); }
  [[nodiscard]] bool has_been_short_for(NodeId node, Duration time) const {
    return short_for(node) >= time;
  }
  /// It is short, it is not catching up, and what it has shed will not mend that.
  [[nodiscard]] bool must_shed(NodeId node) const;
  /// Its load is far past the mark.
  [[nodiscard]] bool is_dire(NodeId node) const;
  /// Calls wait there for the better part of a second, or more.
  [[nodiscard]] bool is_drowning(NodeId node) const;
  /// Work hardly waits for its cores, so a replica that is in no hurry may be built there.
  [[nodiscard]] bool has_spare(NodeId node) const;
  /// Most nodes have nothing to spare.
  [[nodiscard]] bool is_site_short() const;
  /// Most nodes could not take a shard of one that is emptied.
  [[nodiscard]] bool is_site_full() const;

  /// With what is on its way there.
  [[nodiscard]] Duration load(NodeId node) const;
  /// The same for the cores that its shards use, less what is leaving. 0 if that is unknown.
  [[nodiscard]] double cores_used(NodeId node) const;
  [[nodiscard]] double median_cores_used() const { return median_cores_used_; }
  /// A line for the log, with the figures behind the move.
  [[nodiscard]] std::string describe(NodeId giver, std::string_view what, const ShardView& shard,
                                     NodeId taker) const;

  /// Whether `taker` would keep up with that, and still be far better off than `giver`.
  [[nodiscard]] bool may_relieve(NodeId taker, NodeId giver, Amount use) const;
  /// For a move that is in no hurry, and that should not have to be undone.
  [[nodiscard]] bool may_settle(NodeId taker, NodeId giver, Amount use) const;
  /// Whether such a move would clearly shorten waits, and pause the shard only briefly.
  [[nodiscard]] bool gains(NodeId taker, NodeId giver) const;
  /// The waits have followed it from node to node, so it stays where it is for a while.
  [[nodiscard]] bool is_restless(const ShardView& shard) const;
  /// A move there is under way, or has just been given up.
  [[nodiscard]] bool has_tried(const ShardView& shard, NodeId taker) const;

  /// Counts until it has ended, and the nodes' own figures have had time to show that.
  void note_move(const ShardView& shard, NodeId taker, Amount use);
  /// The same for one that its owner needs.
  void note_shed(const ShardView& shard, NodeId taker, Amount use);

  void save(Notes& notes, Ages ages) const;
  void recall(const Notes& notes, Ages ages);

 private:
  struct Gauge {
    std::size_t host = 0;
    Amount size;
    /// Its shards'.
    Amount use;
    /// By Census::peak_use_of, as moves are counted. A starved shard uses less than it needs.
    double peak_cores = 0;
    store::Load waits;
    /// Their sums in the last survey, and in the one before.
    std::array<Duration, 2> earlier{};
    /// The mean of all its waits over a few seconds, and a longer one of those for CPU time.
    Duration usual{};
    Duration usual_for_cpu{};
    /// Its load is past the mark, and is not falling fast.
    bool is_pressed = false;
    /// Grows while it is pressed, and shrinks while its load is under the mark.
    Duration strain{};
    std::optional<Instant> short_since;
    /// `peak_cores` before it began to shed.
    double cores_when_short = 0;
    /// Of the moves from there that do not show in its waits yet, and of those that do not show in
    /// `use` either.
    double cores_shed = 0;
    double cores_leaving = 0;
    Amount coming;
  };

  struct Host {
    /// The moves there that do not show yet.
    int arrivals = 0;
    bool is_short = false;
  };

  struct Move {
    Instant began;
    /// When it was last seen under way.
    Instant at;
    std::uint64_t shard;
    NodeId giver;
    NodeId taker;
    Amount use;
    bool has_landed = false;
  };

  /// A wait that grows each time that it is needed again soon.
  struct Rest {
    Instant since;
    Duration length{};
  };

  void read_gauges(const Survey& survey, const Terrain& terrain, const Census& census,
                   Duration passed);
  void follow_strain(Gauge& gauge, bool is_excused, Duration passed) const;
  void follow_moves(const Survey& survey);
  void count(const Move& move);
  [[nodiscard]] std::string describe(NodeId node) const;
  [[nodiscard]] auto median_of(auto figure) const;
  [[nodiscard]] std::optional<Duration> short_for(NodeId node) const;
  /// The factor by which its waits would grow with this many more shards on its host, and the load
  /// that it would come to if those use `cores`.
  [[nodiscard]] double growth_of(const Gauge& gauge, int shards) const;
  [[nodiscard]] Duration load_with(const Gauge& gauge, int shards, double cores) const;
  [[nodiscard]] bool has_memory(const Gauge& taker, const Gauge& giver, Amount use) const;
  [[nodiscard]] bool is_resting(NodeId node, Duration at_most) const;

  std::map<NodeId, Gauge> gauges_;
  std::map<std::size_t, Host> hosts_;
  std::vector<Move> moves_;
  /// Of the nodes that have shed, and of the shards that have been shed.
  std::map<NodeId, Rest> node_rests_;
  std::map<std::uint64_t, Rest> shard_rests_;
  /// The median node's.
  Duration site_load_{};
  Duration site_wait_for_cpu_{};
  double median_cores_used_ = 0;
  Duration mark_{};
  bool has_one_host_ = true;
  Instant now_;
};

}  // namespace perdure::coordinator
