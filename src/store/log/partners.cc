#include "store/log/partners.h"

#include <algorithm>

#include "base/invariant.h"
#include "store/log/context.h"

namespace perdure::store {
namespace {

/// It is high, so that a site which is slow all over does not add a third to its packets and syncs.
constexpr Duration commit_limit_max = 50ms;

}  // namespace

void CommitTime::note(Duration taken) { mean_ += (std::min(taken, limit()) - mean_) / 16; }

Duration CommitTime::limit() const { return std::min(2 * mean_ + 1ms, commit_limit_max); }

void Partners::choose(Nodes voters, const ReplicaContext& context) {
  const auto rank = [&](NodeId node) {
    return std::tuple(node != context.self, context.drained.contains(node),
                      commit_time_.answers.is_slow(node), -context.shards_shared.at(node),
                      node < context.self, node);
  };
  std::ranges::sort(voters, {}, rank);
  const auto before = std::exchange(voters_, {});
  for (const NodeId node : voters) {
    const auto known = std::ranges::find(before, node, &Voter::node);
    voters_.push_back(known != before.end() ? *known : Voter{node});
    voters_.back().is_relied_on = voters_.size() <= quorum_of(voters.size());
  }
}

void Partners::launch(std::uint64_t index) {
  INVARIANT(index >= launched_);
  launched_ = index;
}

bool Partners::is_prompt(const Report* report) const {
  return has_synced(report, due_) && report->proven && report->fit;
}

bool Partners::has_synced(const Report* report, std::uint64_t index) const {
  return report != nullptr && report->head >= Position{ballot_, index};
}

void Partners::time_answer(Voter& voter, const Report* report, Instant now) {
  if (voter.timed == 0) return;
  const Duration taken = now - voter.timed_since;
  const bool is_late = taken >= commit_time_.limit();
  if (has_synced(report, voter.timed)) {
    commit_time_.answers.on_answer(voter.node, taken, is_late);
    voter.timed = 0;
  } else if (is_late && !std::exchange(voter.is_overdue, true)) {
    commit_time_.answers.on_overdue(voter.node);
  }
}

void Partners::step(const Roster& roster, std::uint64_t committed, Instant now) {
  if (launched_ > (flights_.empty() ? due_ : flights_.back().index)) {
    if (flights_.size() == flights_.capacity()) flights_.pop_back();
    flights_.push_back({launched_, now});
  }
  for (Flight& flight : flights_) {
    if (flight.index > committed) break;
    if (!std::exchange(flight.is_committed, true)) commit_time_.note(now - flight.began);
  }
  const Duration limit = commit_time_.limit();
  auto flight = flights_.begin();
  for (; flight != flights_.end() && flight->began + limit <= now; ++flight) {
    due_ = flight->index;
    if (!flight->is_committed) commit_time_.note(limit);
  }
  flights_.erase(flights_.begin(), flight);

  bool is_wary = voters_.empty() || committed < due_;
  for (Voter& voter : voters_) {
    const Report* report = roster.find(voter.node);
    time_answer(voter, report, now);
    is_wary |= voter.is_relied_on && !is_prompt(report);
    // What is committed needs no more help.
    is_wary |=
        voter.is_relied_on && committed < launched_ && commit_time_.answers.is_late(voter.node);
  }
  if (is_wary) launched_to_all_ = launched_;
  // Only what leaves in this step is known to have left now.
  for (Voter& voter : voters_) {
    const std::uint64_t awaited = voter.is_relied_on ? launched_ : launched_to_all_;
    if (std::exchange(voter.awaited, awaited) >= awaited || voter.timed != 0 ||
        has_synced(roster.find(voter.node), awaited)) {
      continue;
    }
    voter.timed = awaited;
    voter.timed_since = now;
    voter.is_overdue = false;
  }
  INVARIANT(due_ <= launched_ && launched_to_all_ <= launched_);
}

std::uint64_t Partners::awaited_from(NodeId node) const {
  const auto voter = std::ranges::find(voters_, node, &Voter::node);
  return voter != voters_.end() && voter->is_relied_on ? launched_ : launched_to_all_;
}

std::optional<Instant> Partners::deadline() const {
  const auto waiting = std::ranges::find_if(flights_, [&](const Flight& flight) {
    return !flight.is_committed && flight.index > launched_to_all_;
  });
  if (waiting == flights_.end()) return std::nullopt;
  return waiting->began + commit_time_.limit();
}

}  // namespace perdure::store
