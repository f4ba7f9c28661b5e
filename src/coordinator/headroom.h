#pragma once

#include <deque>
#include <map>

#include "coordinator/balance.h"
#include "coordinator/notes.h"
#include "coordinator/terrain.h"

namespace perdure::coordinator {

/// How much CPU time each node has left, and so which must give work away, and which may take it.
///
/// A node's **load** is the highest of three: the part of its host's cores that is wanted, the part
/// of its own size that its shards use, and over 1 if its loop is kept waiting far more than other
/// nodes' are. Loads are unknown if a node has no size. The host's is left out if the site has only
/// one. The marks that loads are held against rise with the median's.
class Headroom {
 public:
  struct Season {
    /// Every core is full for a while, as after a restart. Only the hosts that a hypervisor robs
    /// are then taken at their word.
    bool is_settling = false;
    /// It restarted lately, and its processes should not be stopped again.
    bool is_just_back = false;
  };

  void observe(const Survey& survey, const Terrain& terrain, const Census& census, Season season,
               Instant now);

  /// It is short, and what it has shed will not mend that.
  [[nodiscard]] bool must_shed(NodeId node) const;
  /// A move stops processes and costs CPU time. So on a site that is busy or just back, a short
  /// node rides it out unless it is about to break a promise, or cannot bring its processes up.
  [[nodiscard]] bool can_ride_out(NodeId node) const;
  /// Whether the site's limit on the rate of sheds allows another.
  [[nodiscard]] bool may_shed_more() const { return recent_sheds_ + 1 <= sheds_max_; }
  /// It must shed, though it runs next to nothing: only giving up replicas can help it.
  [[nodiscard]] bool must_shed_replicas(NodeId node) const;
  /// It has been all but full for some seconds, or has just shed.
  [[nodiscard]] bool is_short(NodeId node) const;
  /// It lacks much.
  [[nodiscard]] bool is_dire(NodeId node) const;
  /// It lacks much and its loop is late, while the site has room. Its checkpoints are about to be
  /// too old, so it gives away all its shards at once.
  [[nodiscard]] bool is_drowning(NodeId node) const;
  /// Whatever runs there is held up, however little that is.
  [[nodiscard]] bool is_slow(NodeId node) const;
  /// For building a replica that is in no hurry. These two go by the last minute or so.
  [[nodiscard]] bool has_spare(NodeId node) const;
  [[nodiscard]] bool is_site_short() const { return is_site_short_; }
  /// Most nodes could not take a shard of one that is emptied.
  [[nodiscard]] bool is_site_full() const;

  /// With what is on its way there and from there.
  [[nodiscard]] double load(NodeId node) const { return load_with(node, 0); }
  /// Only for a node that has a size.
  [[nodiscard]] std::string describe(NodeId node) const;
  /// Whether `taker` would still be clearly better off than `giver`, with what that sheds.
  [[nodiscard]] bool may_relieve(NodeId taker, NodeId giver, Amount use) const;
  /// Whether it would be no fuller than a node that has finished shedding.
  [[nodiscard]] bool has_room(NodeId taker, NodeId giver, Amount use) const;
  /// For a move that is in no hurry. It asks for so much more room that no shard goes back to a
  /// node that would shed it again.
  [[nodiscard]] bool may_settle(NodeId taker, NodeId giver, Amount use) const;
  /// Counts until the shard or its replica has gone, and the nodes' own figures have had time to
  /// show that.
  void note_shed(const ShardView& shard, NodeId giver, NodeId taker, Amount use);

  void save(Notes& notes, Ages ages) const;
  void recall(const Notes& notes, Ages ages);

 private:
  struct Gauge {
    /// Its shards'.
    Amount size;
    Amount use;
    /// What the sheds that do not show yet bring there, less what they take away.
    Amount coming;
    bool is_giver = false;
    std::uint64_t pool = 0;
    /// 0 if the pool's load does not count.
    double pool_cores = 0;
    /// Near 1 and over, it is an estimate: nothing shows how much a full host lacks.
    double pool_load = 0;
    /// The part of the time that its host wants which the hypervisor gives it.
    double speed = 1;
    bool is_late = false;
    bool is_behind = false;
    /// Of the load that shows: a mean over a few seconds, and one that follows a fall slowly.
    double recent_load = 0;
    double usual_load = 0;
    /// Grows while it is all but full, and shrinks while it is not.
    Duration strain{};
    /// How far its work has fallen behind, going by its load.
    Duration lag{};
    Duration rushed_for{};
    bool is_rushed = false;
    bool is_new = true;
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

  /// A node that has shed takes nothing for balance for a while, which doubles each time that it
  /// sheds again.
  struct Rest {
    Instant since;
    Duration length;
  };

  void read_gauges(const Survey& survey, const Terrain& terrain, const Census& census,
                   Duration passed);
  /// Its strain grows from a load of `mark`.
  void follow_load(Gauge& gauge, double mark, bool is_excused, Duration passed) const;
  void follow_sheds(const Survey& survey);
  void count(const Shed& shed);
  [[nodiscard]] double median_of(double Gauge::* figure) const;
  [[nodiscard]] double mean_load() const;
  [[nodiscard]] double full_load() const;
  [[nodiscard]] double relieved_load() const;
  [[nodiscard]] static double load_of(const Gauge& gauge, double own_cores, double pool_cores);
  [[nodiscard]] double load_with(NodeId node, double cores) const;
  [[nodiscard]] bool stays_under(double limit, NodeId taker, NodeId giver, Amount use) const;
  [[nodiscard]] bool is_robbed(const Gauge& gauge) const;
  [[nodiscard]] bool share_a_pool(NodeId one, NodeId other) const;
  [[nodiscard]] bool has_just_shed(NodeId node) const;
  [[nodiscard]] bool is_resting(NodeId node) const;

  std::map<NodeId, Gauge> gauges_;
  std::deque<Shed> sheds_;
  /// By pool: the sum of its gauges' coming cores.
  std::map<std::uint64_t, double> coming_cores_;
  std::map<NodeId, Rest> rests_;
  /// The median node's.
  double site_load_ = 0;
  double site_speed_ = 1;
  bool is_site_short_ = false;
  bool is_busy_ = false;
  bool is_just_back_ = false;
  /// A leaky bucket, and its size.
  double recent_sheds_ = 0;
  double sheds_max_ = 0;
  Instant now_;
};

}  // namespace perdure::coordinator
