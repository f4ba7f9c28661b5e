#pragma once

#include "store/log/log.h"
#include "store/log/roster.h"

namespace perdure::store {

/// Decides when a replica that has just started may vote and count, though its disk may be old.
///
/// Any report that arrives was made after its sender learned our boot nonce. Whatever we promised
/// or acknowledged to a quorum in an earlier boot is known to the rest of that quorum, and
/// `answers_needed` others include one of them. Their reports count whether or not they are proven
/// themselves, so a whole site can restart, but not if they are known to have lost their disks.
class Proof {
 public:
  explicit Proof(std::size_t members)
      : answers_needed_(members == 1 ? 0 : members - quorum_of(members) + 1) {}

  void on_report(Rank from, const Report& report) {
    if (!report.whole) return;
    auto& answer = answers_.at(from);
    if (!answer) answer = {report.promise, report.head};
    // Each report is a valid answer. The lowest head is a target that neither runs away from us
    // nor outlasts the sender's own log.
    answer->head = std::min(answer->head, report.head);
  }

  /// Whether enough answers are covered by what we have synced.
  [[nodiscard]] bool holds(const Log::Durable& ours) const {
    const std::size_t covered = std::ranges::count_if(
        answers_, [&](const auto& answer) { return answer && answer->covered_by(ours); });
    return covered >= answers_needed_;
  }

  /// Whether a member that is in touch has more. The rule does not need it, but taking it saves
  /// the data when more disks are old than the rule allows for.
  [[nodiscard]] bool more_on_offer(const Log::Durable& ours, const Roster& roster) const {
    for (Rank rank = 0; rank < roster.size(); ++rank) {
      if (roster[rank] && answers_[rank] && !answers_[rank]->covered_by(ours)) return true;
    }
    return false;
  }

  [[nodiscard]] std::size_t answers_needed() const { return answers_needed_; }
  [[nodiscard]] std::size_t answers() const {
    return std::ranges::count_if(answers_, [](const auto& answer) { return answer.has_value(); });
  }

 private:
  struct Answer {
    Ballot promise;
    Position head;

    [[nodiscard]] bool covered_by(const Log::Durable& ours) const {
      return ours.promise >= promise && ours.head >= head;
    }
  };

  std::size_t answers_needed_;
  std::array<std::optional<Answer>, members_max> answers_;
};

}  // namespace perdure::store
