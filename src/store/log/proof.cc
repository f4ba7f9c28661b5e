#include "store/log/proof.h"

#include <spdlog/spdlog.h>

namespace perdure::store {

void Proof::on_report(const Report& report) {
  if (is_proven_ || !report.whole) return;
  Answer& answer = answers_.try_emplace(report.node, report.promise, report.head).first->second;
  // Each report is a valid answer. The lowest head is a target that neither runs away from us
  // nor outlasts the sender's own log.
  answer.head = std::min(answer.head, report.head);
}

std::optional<Proof::Tally> Proof::shortfall(const ShardConfig& config, auto counts) const {
  for (const Nodes& set : deciding_sets(config)) {
    // A lone member has no others. Its Canvass stands in for them.
    Tally tally{.needed = set == Nodes{self_} ? 0 : set.size() - quorum_of(set.size()) + 1};
    for (const NodeId node : set) {
      if (answers_.contains(node) && counts(answers_.at(node))) ++tally.answers;
    }
    if (tally.answers < tally.needed) return tally;
  }
  return std::nullopt;
}

std::optional<Proof::Tally> Proof::shortfall(const ShardConfig& config) const {
  return shortfall(config, [](const Answer&) { return true; });
}

bool Proof::holds(const Log& log) const {
  const Log::Durable& ours = *log.durable();
  if (removed_at_ > 0 && (ours.head.index == 0 || log.config().version() < removed_at_)) {
    return false;
  }
  return ours.config_changes == log.config_changes() &&
         !shortfall(log.config(), [&](const Answer& answer) { return answer.covered_by(ours); });
}

bool Proof::more_on_offer(const Log::Durable& ours, const Roster& roster) const {
  return std::ranges::any_of(answers_, [&](const auto& entry) {
    return roster.find(entry.first) != nullptr && !entry.second.covered_by(ours);
  });
}

void Proof::step(Log& log, const Roster& roster) {
  if (is_proven_ || log.removed() || !holds(log)) return;
  if (more_on_offer(*log.durable(), roster) && idle_ticks_ < stuck_ticks) return;
  log.make_whole();
  is_proven_ = log.durable()->whole;
  if (is_proven_ && log.config().joint()) spdlog::debug("proven by two sets of members");
}

void Proof::tick(const Log& log) {
  ++idle_ticks_;
  const bool has_moved = std::exchange(last_head_, log.head()) != log.head();
  starved_ticks_ = is_proven_ || has_moved || shortfall(log.config()) ? 0 : starved_ticks_ + 1;
}

}  // namespace perdure::store
