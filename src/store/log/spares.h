#pragma once

#include "store/log/contacts.h"
#include "store/log/context.h"
#include "store/log/proof.h"
#include "store/log/tenure.h"

// A shard's two spares make a quorum with any two of its four members. A spare is nearly always
// *dormant*: it has an empty log, dials nobody, and is sent nothing. Members that are short of a
// quorum, or of one that keeps up and has room on its disks, say that they *need* the spares, which
// then copy the log and follow it as members do. They never own it. Once members alone commit
// again, the owner *releases* them.
//
// A released spare keeps a *floor*, and votes as if its log went that far. Otherwise two members
// that had been cut off could use it to revive their old log. That is the one rule of safety here.
namespace perdure::store {

/// By the word of the owner, or of two members. One alone may only be cut off.
[[nodiscard]] bool are_spares_needed(const Roster& roster);

/// A member's dealings with the spares.
class SpareWatch {
 public:
  using IsComplete = std::function<bool(NodeId)>;

  SpareWatch(ReplicaContext& context, const Log& log, const Roster& roster, Contacts& contacts)
      : context_(context), log_(log), roster_(roster), contacts_(contacts) {}

  [[nodiscard]] bool needs_spares() const { return needs_spares_; }
  /// They are needed, and will make a quorum once they have caught up.
  [[nodiscard]] bool awaits_spares() const;
  /// To an owner: whether that spare holds what it should.
  [[nodiscard]] bool is_ready(NodeId spare, const Tenure& tenure) const;

  /// A checkpoint has waited long, and only those nodes could take its record.
  void on_put_held_up(std::span<const NodeId> nodes);
  /// `lead` is null unless this replica has won an election. Returns whether it needs another tick.
  [[nodiscard]] bool tick(const Proof& proof, const Tenure* lead, const IsComplete& is_complete);

 private:
  [[nodiscard]] bool is_short_of_members() const;
  /// A member is missing, and commits or checkpoints have lately waited long for another.
  [[nodiscard]] bool is_held_up(const Tenure* lead);
  /// It counts as that from now on, if the spares are at work already or may begin.
  void note_hold_up();
  [[nodiscard]] bool is_here(NodeId node) const;
  /// Whether the members that pass the test are too few, and would be enough with the spares.
  [[nodiscard]] bool would_spares_help(const std::function<bool(NodeId)>& test) const;
  /// Only with the spares is there a quorum that has room.
  [[nodiscard]] bool is_short_of_room();
  [[nodiscard]] bool can_do_without(const Tenure* tenure, const IsComplete& is_complete);
  /// Returns whether some spare that is in touch is not yet ready.
  bool release(const Tenure& tenure, const IsComplete& is_complete);

  ReplicaContext& context_;
  const Log& log_;
  const Roster& roster_;
  Contacts& contacts_;
  bool needs_spares_ = false;
  /// For how long its proof has lacked answers; and it has lacked just what spares can give.
  Ticks unanswered_ticks_ = 0;
  Ticks short_ticks_ = 0;
  Ticks owned_ticks_ = 0;
  /// For how much longer it counts as held up, so that a laggard's fits of progress do not dismiss
  /// spares that are still copying.
  Ticks held_up_ticks_ = 0;
  /// For how long spares that keep up have been of no use.
  Ticks idle_ticks_ = 0;
  /// What the spares had when they were last called for their room, if that has yet to prove
  /// enough. They are not called again to be filled in vain.
  std::uint64_t room_tried_ = 0;
  /// A spare's floor should cover this ballot, these members, and all that it was needed for.
  Position floor_due_;
};

}  // namespace perdure::store
