#include "store/log/partners.h"

#include <algorithm>

#include "base/invariant.h"
#include "store/log/context.h"

namespace perdure::store {
namespace {

constexpr Duration commit_limit_max = 10ms;
/// A partner that was late is likely to be so again soon.
constexpr Duration distrust = 50ms;

}  // namespace

void CommitTime::note(Duration taken) { mean_ += (std::min(taken, limit()) - mean_) / 16; }

Duration CommitTime::limit() const { return std::min(2 * mean_ + 1ms, commit_limit_max); }

void Partners::choose(Nodes voters, const ReplicaContext& context) {
  const auto rank = [&](NodeId node) {
    return std::tuple(node != context.self, context.drained.contains(node),
                      -context.shards_shared.at(node), node < context.self, node);
  };
  std::ranges::sort(voters, {}, rank);
  voters.resize(quorum_of(voters.size()));
  relied_on_.assign(voters.begin(), voters.end());
}

void Partners::launch(std::uint64_t index) {
  INVARIANT(index >= launched_);
  launched_ = index;
}

bool Partners::is_prompt(const Report* report) const {
  return report != nullptr && report->proven && report->fit &&
         report->head >= Position{ballot_, due_};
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

  const auto is_late = [&](NodeId node) { return !is_prompt(roster.find(node)); };
  if (committed < due_ || std::ranges::any_of(relied_on_, is_late)) wary_until_ = now + distrust;
  if (relied_on_.empty() || now < wary_until_) launched_to_all_ = launched_;
  INVARIANT(due_ <= launched_ && launched_to_all_ <= launched_);
}

std::uint64_t Partners::awaited_from(NodeId node) const {
  return std::ranges::count(relied_on_, node) > 0 ? launched_ : launched_to_all_;
}

std::optional<Instant> Partners::deadline() const {
  const auto waiting = std::ranges::find_if(flights_, [&](const Flight& flight) {
    return !flight.is_committed && flight.index > launched_to_all_;
  });
  if (waiting == flights_.end()) return std::nullopt;
  return waiting->began + commit_time_.limit();
}

}  // namespace perdure::store
