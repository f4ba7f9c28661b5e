#include "store/log/proof.h"

#include <spdlog/spdlog.h>

namespace perdure::store {

void Proof::on_report(const Report& report) {
  if (is_proven_ || !report.whole) return;
  Answer& answer = answers_.try_emplace(report.node, report.promise, report.reach()).first->second;
  // Each report is a valid answer. The lowest head is a target that neither runs away from us
  // nor outlasts the sender's own log.
  answer.head = std::min(answer.head, report.reach());
}

void Proof::start_again() {
  is_proven_ = is_vouched_for_ = false;
  answers_.clear();
  on_progress();
}

std::optional<Proof::Tally> Proof::shortfall(const ShardConfig& config, auto counts) const {
  if (is_vouched_for_) return std::nullopt;
  const auto has_answered = [&](NodeId node) {
    return answers_.contains(node) && counts(answers_.at(node));
  };
  for (const DecidingSet& set : deciding_sets(config)) {
    // A lone member has no others. Its MembershipPoll stands in for them.
    if (set.members == Nodes{self_} || !set.has_quorum(std::not_fn(has_answered))) continue;
    const std::size_t answers = std::ranges::count_if(set.members, has_answered);
    const std::size_t members = set.members.size();
    return Tally{answers, std::max(answers + 1, members - quorum_of(members) + 1)};
  }
  return std::nullopt;
}

std::optional<Proof::Tally> Proof::shortfall(const ShardConfig& config) const {
  return shortfall(config, [](const Answer&) { return true; });
}

Log::Durable Proof::synced_part(const Log& log) const {
  Log::Durable ours = *log.durable();
  if (released_config_ == log.config_changes()) ours.head = std::max(ours.head, ours.floor);
  return ours;
}

bool Proof::holds(const Log& log) const {
  const Log::Durable ours = synced_part(log);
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

bool Proof::awaits_witnesses(const Log& log, const Roster& roster) {
  if (!doubted_ticks_) return false;
  // While a member is away the shard has no quorum without this replica, so it waits less.
  const bool is_needed = std::ranges::any_of(log.config().members(), [&](std::uint32_t member) {
    return NodeId{member} != self_ && roster.find(NodeId{member}) == nullptr;
  });
  if (is_vouched_for_ || *doubted_ticks_ >= (is_needed ? latecomer_ticks : stuck_ticks))
    doubted_ticks_.reset();
  return doubted_ticks_.has_value();
}

void Proof::step(Log& log, const Roster& roster) {
  if (is_proven_ || log.removed() || !holds(log)) return;
  if (awaits_witnesses(log, roster)) return;
  if (more_on_offer(synced_part(log), roster) && idle_ticks_ < stuck_ticks) return;
  log.make_whole();
  is_proven_ = log.durable()->whole;
  if (is_proven_ && log.config().joint()) spdlog::debug("proven by two sets of members");
}

void Proof::tick(const Log& log) {
  ++idle_ticks_;
  if (doubted_ticks_) ++*doubted_ticks_;
  const bool has_moved = std::exchange(last_head_, log.head()) != log.head();
  starved_ticks_ =
      is_proven_ || doubted_ticks_ || has_moved || shortfall(log.config()) ? 0 : starved_ticks_ + 1;
}

}  // namespace perdure::store
