#pragma once

#include <set>
#include <vector>

#include "coordinator/node_admin.h"
#include "coordinator/plan.h"
#include "coordinator/steward.h"
#include "metrics/page.h"

namespace perdure::coordinator {

/// Stands for election. While elected, it places a new site's shards and creates them, and from
/// then on passes a Steward's proposals to their owners. It keeps nothing of its own but notes,
/// and two that both think that they are elected do no harm.
///
/// Creating a shard lets its replicas start empty, which would be wrong for a node that has lost
/// its disk, and the control store may have been wiped or rolled back too. So each round first
/// hears from the nodes, then reads which shards are still uncreated, and creates one only if every
/// node that may hold it has answered and none has seen it used. It writes only to those same
/// connections, so a late request cannot reach a node that has restarted since it answered.
class Coordinator {
 public:
  /// The site's nodes.
  struct Roll {
    std::vector<NodePlace> places;
    std::map<NodeId, io::Address> addresses;
  };

  using FirstRecords = std::map<ShardId, std::string>;

  struct Options {
    /// No other coordinator of the site has the same.
    std::string name;
    Roll roll;
    std::size_t shard_count = 0;
    /// Only a test turns it off, to found a site as an earlier release did.
    bool founds_volume_shards = true;
    Patience patience;
    /// The pause between surveys of a site that has been created.
    Duration survey_every = 1s;
    /// Optional. Asked whether the site is new, if there is no plan and no node has used a shard.
    /// It must not answer inside the call.
    std::function<void(control::Done<void>)> may_found;
    /// Optional. Asks these nodes for the first record of each volume shard, in a site of an
    /// earlier release. It must not answer inside the call.
    std::function<void(const std::map<NodeId, io::Address>&, control::Done<FirstRecords>)> import;
  };

  Coordinator(io::Loop& loop, io::Network& network, control::Store& control, Options options);

  /// Takes effect with the next round.
  void set_roll(Roll roll) { next_roll_ = std::move(roll); }
  void report(metrics::Page& page) const;

 private:
  using Replies = NodeAdmin::Replies;

  void begin_round();
  [[nodiscard]] NodeAdmin::Requests survey_requests() const;
  void end_round(const Result<>& outcome);
  void on_replies(const Replies& replies);
  Result<> on_plan(StoredPlan stored, const Replies& replies);
  Result<> make_plan(const Survey& survey);
  Result<> add_volume_shards(StoredPlan stored, const Survey& survey);
  Result<> create(StoredPlan stored, const Survey& survey);
  void record(StoredPlan stored, const std::set<std::uint64_t>& created);
  void write(StoredPlan stored);
  void tend(const Survey& survey, const Replies& replies, StoredPlan stored, std::string obstacle);

  io::Loop& loop_;
  control::Store& control_;
  Options options_;
  std::optional<Roll> next_roll_;
  NodeAdmin nodes_;
  bool is_elected_ = false;
  /// From its first survey until it has been out of office for a few terms.
  std::optional<Steward> steward_;
  /// The steward's latest, for these nodes to keep.
  std::map<NodeId, std::string> notes_;
  Instant elected_at_;
  /// What the plan said when it was last read.
  bool all_created_ = false;
  bool has_volume_shards_ = false;
  store::Exclusions exclusions_;
  bool control_answers_ = false;
  std::string last_trouble_;
  Instant started_at_;
  Instant round_began_;
  Hold timer_;
  Lifetime lifetime_;
};

}  // namespace perdure::coordinator
