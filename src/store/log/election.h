#pragma once

#include "store/log/context.h"
#include "store/log/log.h"
#include "store/log/roster.h"

namespace perdure::store {

inline constexpr const char* disk_is_full = "has a full disk: No space left on device";

/// Decides when a replica stands for a ballot, whether it has won, and when it should give up.
///
/// The first in line is the heir or the last owner, then come `members[1]` and the rest, then
/// drained nodes, and last those whose copies cannot serve. But after a restart, the home of a
/// shard of processes goes before its last owner. Each waits for those before it that may yet
/// stand. No rule of safety depends on the order.
class Election {
 public:
  Election(const ReplicaContext& context, const Log& log, const Roster& roster)
      : context_(context), log_(log), roster_(roster) {}

  /// The ballot that it stands for or leads, or 0.
  [[nodiscard]] Ballot claim() const { return claim_; }
  [[nodiscard]] bool has_claim() const { return claim_ != Ballot{}; }
  /// Whom the holder of our promise has handed the shard to.
  [[nodiscard]] std::optional<NodeId> heir() const { return heir_; }
  /// Of the latest claim: the ballot that wrote last before it, and whether that named us its heir.
  [[nodiscard]] Ballot former() const { return former_; }
  [[nodiscard]] bool inherits() const { return inherits_; }
  /// Once it is won, as in FollowedShard.
  [[nodiscard]] Instant unopposed_since() const { return unopposed_since_; }

  /// The pre-vote: this replica and a quorum hear from no holder of our promise.
  [[nodiscard]] bool is_vacant() const;
  [[nodiscard]] bool is_our_turn() const;
  /// It would be the first to stand, if that owner fell silent.
  [[nodiscard]] bool would_succeed(NodeId owner) const;
  /// A quorum has voted for the claim, and our log is as good as any of theirs.
  [[nodiscard]] bool is_won() const;
  /// It has a claim, and no quorum was in touch at the last tick.
  [[nodiscard]] bool is_isolated() const { return isolated_ticks_ > 0; }
  /// It is willing to own the shard.
  [[nodiscard]] bool is_fit() const;
  /// Other replicas that are fit make a quorum.
  [[nodiscard]] bool can_others_commit() const;
  /// As of the last tick, its disk is full and a quorum of the others has room. It then neither
  /// owns nor takes entries, which spares its reserve.
  [[nodiscard]] bool makes_way() const { return makes_way_; }

  /// Claims the ballot after our promise, which the caller must then promise.
  [[nodiscard]] Ballot stand();
  void on_won();
  void withdraw() { claim_ = Ballot{}; }
  /// Why it must give up its claim after this tick, if it must. One that is stuck then leaves the
  /// next election to the others. One that `awaits_spares` goes without a quorum for longer.
  [[nodiscard]] std::optional<std::string_view> reason_to_resign(bool is_owned, bool awaits_spares);
  void name_heir(NodeId heir) { heir_ = heir; }
  void on_higher_promise();
  /// The log has taken entries.
  void on_progress() { idle_ticks_ = 0; }
  [[nodiscard]] Ticks idle_ticks() const { return idle_ticks_; }
  /// A claim is not stuck while it `awaits_transfer`, or a link to a voter is clogged.
  void tick(bool awaits_transfer);

 private:
  /// The holder of a quorum's promise has resigned in our favour, so no pre-vote is needed.
  [[nodiscard]] bool is_named() const;
  [[nodiscard]] NodeId first_in_line() const;
  /// The processes must be restored wherever they go, and not because the node that was `first` has
  /// failed: the site has restarted, or that node has resigned. The homes are evenly spread, and
  /// what was slow before need not be now. Servers stay with the copy that is surely current.
  [[nodiscard]] bool goes_home(NodeId first) const;
  [[nodiscard]] Nodes line() const;
  /// Its disk fails reads, and another member that could own the shard has no such trouble. Where
  /// all share the fault, a new owner could only stop the processes that still run.
  [[nodiscard]] bool yields_to_a_reader() const;

  const ReplicaContext& context_;
  const Log& log_;
  const Roster& roster_;
  Ballot claim_;
  std::optional<NodeId> heir_;
  Ballot former_;
  Instant unopposed_since_;
  bool inherits_ = false;
  bool makes_way_ = false;
  /// For how long the shard has been vacant, and for how long a claim has had no quorum in touch.
  Ticks vacant_ticks_ = 0;
  Ticks isolated_ticks_ = 0;
  /// Since it stood, won or took an entry.
  Ticks idle_ticks_ = 0;
  /// What is left of its rest.
  Ticks rest_ticks_ = 0;
};

}  // namespace perdure::store
