#pragma once

#include <deque>
#include <map>

#include "coordinator/balance.h"
#include "coordinator/notes.h"
#include "coordinator/terrain.h"

namespace perdure::coordinator {

/// How much CPU time each node has left, and so which may be given more work.
///
/// A node's **load** is the highest of three: the part of its host's cores that is not idle, the
/// part of its own size that its shards use, and 1 if its loop is kept waiting far more than other
/// nodes' are. Loads are unknown if a node has no size. The host's is left out if the site has only
/// one.
class Headroom {
 public:
  /// Loads in an upheaval count for nothing, since a restart fills every core for a while.
  void observe(const Survey& survey, const Terrain& terrain, const Census& census,
               bool is_in_upheaval, Instant now);

  /// It has been all but full for some seconds, and what it has shed will not mend that.
  [[nodiscard]] bool must_shed(NodeId node) const;
  /// It has been all but full for some seconds, or has just shed.
  [[nodiscard]] bool is_short(NodeId node) const;
  /// For building a replica. These two go by the last minute or so.
  [[nodiscard]] bool has_spare(NodeId node) const;
  [[nodiscard]] bool is_site_short() const { return is_site_short_; }

  [[nodiscard]] double load(NodeId node) const { return load_with(node, 0); }
  /// Whether `taker` would still have room with a shard that `giver` sheds.
  [[nodiscard]] bool may_relieve(NodeId taker, NodeId giver, Amount use) const;
  /// The same for a move that is in no hurry. It asks for so much more room that no shard goes back
  /// to a node that would shed it again.
  [[nodiscard]] bool may_settle(NodeId taker, NodeId giver, Amount use) const;
  /// Counts until the shard has gone, and the nodes' own figures have had time to show that.
  void note_shed(const ShardView& shard, NodeId taker, Amount use);

  void save(Notes& notes, Ages ages) const;
  void recall(const Notes& notes, Ages ages);

 private:
  struct Gauge {
    /// Its shards'.
    Amount size;
    Amount use;
    std::uint64_t pool = 0;
    /// 0 if the pool's load does not count.
    double pool_cores = 0;
    double pool_load = 0;
    bool is_late = false;
    /// Follows a rise within seconds, and a fall slowly.
    double usual_load = 0;
    /// Grows while it is all but full, and shrinks as fast while it is not.
    Duration strain{};
  };

  struct Shed {
    Instant began;
    /// When it was last seen on its way.
    Instant at;
    std::uint64_t shard;
    NodeId giver;
    NodeId taker;
    Amount use;
  };

  /// A node that has shed takes nothing for a while, which doubles each time that it sheds again.
  struct Rest {
    Instant since;
    Duration length;
  };

  void follow_sheds(const Survey& survey);
  [[nodiscard]] static double load_of(const Gauge& gauge, double own_cores, double pool_cores);
  [[nodiscard]] double load_with(NodeId node, double cores) const;
  [[nodiscard]] bool share_a_pool(NodeId one, NodeId other) const;
  [[nodiscard]] bool is_resting(NodeId node) const;

  std::map<NodeId, Gauge> gauges_;
  std::deque<Shed> sheds_;
  std::map<NodeId, Rest> rests_;
  bool is_site_short_ = false;
  Instant now_;
};

}  // namespace perdure::coordinator
