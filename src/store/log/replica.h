#pragma once

#include <functional>

#include "store/log/feed.h"
#include "store/log/intake.h"
#include "store/log/log.h"
#include "store/log/proof.h"
#include "store/log/roster.h"
#include "store/log/tenure.h"

namespace perdure::store {

/// What the replicas of one node share.
struct ReplicaContext {
  NodeId self;
  Mesh& mesh;
  Shelf& shelf;
  Owner& owner;
  /// Runs before Owner::on_lost.
  std::function<void(ShardId)> on_resigned;
  /// Why the disk takes no writes, or empty.
  std::string disk_trouble;
  Ticks elections_held = 0;
};

/// This node's member of one shard. Events only record facts; `step` then does whatever the facts
/// call for and reports what has changed. So a lost message needs no retry beyond a new session.
///
/// It goes from unproven to proven, and then may stand for a ballot, adopt the best log among its
/// voters, and lead.
class Replica {
 public:
  Replica(ReplicaContext& context, SavedLog saved);

  [[nodiscard]] Log& log() { return log_; }
  /// Only while the shard is owned.
  [[nodiscard]] Tenure& tenure();
  [[nodiscard]] ShardStatus status() const;

  void on_session(NodeId peer, bool restarted);
  void on_silence(NodeId peer);
  void on_report(NodeId peer, const wire::Report& message);
  void on_fetch(NodeId peer, const wire::Fetch& fetch);
  void on_slice(NodeId peer, const wire::Slice& slice);

  void tick();
  /// Call it after any event, and after the log or the shelf has changed.
  void step();

 private:
  /// Our dealings with another member in the present session.
  struct Contact {
    /// It has shown the same configuration as ours.
    bool introduced = false;
    std::optional<Report> told;
    std::optional<Feed> feed;
  };

  [[nodiscard]] std::optional<Rank> rank_of(NodeId node) const;
  [[nodiscard]] std::optional<Rank> introduced_rank_of(NodeId node) const;
  [[nodiscard]] bool standing() const { return claim_ != Ballot{}; }
  [[nodiscard]] bool fit() const;
  [[nodiscard]] bool vacancy_agreed() const;
  [[nodiscard]] std::string trouble() const;

  void raise_promise(Ballot ballot);
  void resign(std::string_view reason);
  void refresh_own_report();
  void prove();
  void stand_if_due();
  void lead_if_elected();
  void choose_source();
  void send_to(Rank rank);

  ReplicaContext& context_;
  Log log_;
  Rank self_;
  Roster roster_;
  std::array<Contact, members_max> contacts_;
  Proof proof_;
  bool proven_ = false;
  Intake intake_;
  /// The source that was last asked, and when.
  std::optional<std::pair<Rank, Ticks>> asked_;

  Ballot claim_;
  std::optional<Tenure> tenure_;
  std::uint64_t probe_ = 0;
  /// The highest commit that we have heard of. It is only shown.
  std::uint64_t committed_ = 0;

  Ticks now_ = 0;
  Ticks vacant_ticks_ = 0;
  Ticks isolated_ticks_ = 0;
  Ticks progressed_ = 0;
  Ticks rest_until_ = 0;
};

}  // namespace perdure::store
