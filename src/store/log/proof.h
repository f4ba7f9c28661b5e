#pragma once

#include <map>

#include "store/log/log.h"
#include "store/log/roster.h"
#include "store/timing.h"

namespace perdure::store {

/// Decides when a replica that has just started may vote and count, though its disk may be old.
///
/// Any report that arrives was made after its sender learned our boot nonce. Whatever we promised
/// or acknowledged to a quorum in an earlier boot is known to the rest of that quorum, and enough
/// others include one of them. Their reports count whether or not they are proven themselves, so a
/// whole site can restart, but not if they are known to have lost their disks.
///
/// It is judged by the members that our log names by then. If those are out of date, one of their
/// answers holds the change, and covering it brings us the later ones. So the answers must meet
/// every quorum, and not only those that we are in.
class Proof {
 public:
  struct Tally {
    std::size_t answers = 0;
    std::size_t needed = 0;
  };

  /// A tombstone that returns within one boot gives the version that removed it. The answers may be
  /// older than what it dropped then, so its log must have come that far again.
  explicit Proof(NodeId self, std::uint64_t removed_at = 0)
      : self_(self), removed_at_(removed_at) {}

  /// It stays so for the rest of this boot, unless the replica starts afresh with another Proof.
  [[nodiscard]] bool is_proven() const { return is_proven_; }
  /// It has had the answers that it needs for a good while, and cannot copy their logs.
  [[nodiscard]] bool is_starved() const { return starved_ticks_ >= 2 * stuck_ticks; }

  void on_report(const Report& report);
  void forget_answer(NodeId peer) { answers_.erase(peer); }
  /// The log has been given the members as of its floor. While it keeps them, that counts as its
  /// head, as if it had copied the entries before it dropped them.
  void on_released(const Log& log) { released_config_ = log.config_changes(); }
  /// For a new boot with the same disk.
  void start_again();
  /// An operator says that the disk is not old, so it needs no answers.
  void vouch() { is_vouched_for_ = true; }
  /// A peer has found this disk to be old. So may the others be, and their own witnesses get some
  /// time to say so before their answers are believed.
  void await_witnesses() { doubted_ticks_ = 0; }
  /// Entries or their blobs have come.
  void on_progress() { idle_ticks_ = starved_ticks_ = 0; }
  /// Marks the log as whole once the proof holds, and is proven once that is synced.
  void step(Log& log, const Roster& roster);
  void tick(const Log& log);

  /// Whether enough answers are covered by what `log` has synced.
  [[nodiscard]] bool holds(const Log& log) const;
  /// Of a set that has given too few answers, covered or not.
  [[nodiscard]] std::optional<Tally> shortfall(const ShardConfig& config) const;

 private:
  struct Answer {
    Ballot promise;
    Position head;

    [[nodiscard]] bool covered_by(const Log::Durable& ours) const {
      return ours.promise >= promise && ours.head >= head;
    }
  };

  [[nodiscard]] std::optional<Tally> shortfall(const ShardConfig& config, auto counts) const;
  [[nodiscard]] Log::Durable synced_part(const Log& log) const;

  [[nodiscard]] bool awaits_witnesses(const Log& log, const Roster& roster);
  /// Whether a replica that is in touch has more. The rule does not need it, but taking it saves
  /// the data when more disks are old than the rule allows for.
  [[nodiscard]] bool more_on_offer(const Log::Durable& ours, const Roster& roster) const;

  bool is_proven_ = false;
  bool is_vouched_for_ = false;
  /// Log::config_changes at the last release, or 0.
  std::uint64_t released_config_ = 0;
  NodeId self_;
  std::uint64_t removed_at_;
  std::map<NodeId, Answer> answers_;
  /// Since `await_witnesses`, and until that wait is over.
  std::optional<Ticks> doubted_ticks_;
  /// Since the last progress.
  Ticks idle_ticks_ = 0;
  /// For how long there have been enough answers, no progress, and a head at `last_head_`.
  Ticks starved_ticks_ = 0;
  Position last_head_;
};

}  // namespace perdure::store
