#include "store/peers/lineage.h"

#include <algorithm>
#include <utility>

namespace perdure::store {
namespace {

constexpr int runs_max = 32;
/// A site that has run on old disks for this long is not stopped by a node that turns up with more.
constexpr Ticks memory_ticks = ticks(10min);

const wire::Lineage::Run& present_run(const wire::Lineage& lineage) {
  return *lineage.runs().rbegin();
}

/// Nothing is known of the time before the first run.
bool is_in_runs(const wire::Lineage& lineage, std::uint64_t stamp) {
  return stamp < lineage.runs(0).first() ||
         std::ranges::any_of(
             lineage.runs(),
             [&](const wire::Lineage::Run& run) {
               return run.first() <= stamp && stamp <= run.last();
             });
}

}  // namespace

Lineage::Lineage(wire::Lineage saved, bool has_logs, Duration wall_time)
    : state_(std::move(saved)) {
  for (const auto& [peer, last] : state_.whereabouts())
    whereabouts_[NodeId{peer}] = {last.address(), last.rank()};
  state_.clear_whereabouts();
  auto& runs = *state_.mutable_runs();
  if (runs.empty() && has_logs) runs.Add();
  const std::uint64_t last = runs.empty() ? 0 : present_run(state_).last();
  if (runs.size() > 1 && present_run(state_).first() == last) runs.RemoveLast();
  if (runs.size() >= runs_max) runs.erase(runs.begin());
  begin_run(last, wall_time);
}

void Lineage::begin_run(std::uint64_t after, Duration wall_time) {
  const auto now = static_cast<std::uint64_t>(std::max<std::int64_t>(wall_time / 1us, 0));
  wire::Lineage::Run& run = *state_.add_runs();
  run.set_first(std::max(after + 1, now));
  run.set_last(run.first());
  are_runs_saved_ = is_stamping_ = false;
  stamping_ticks_ = syncing_stamp_ = durable_stamp_ = 0;
}

bool Lineage::may_have(const wire::Lineage& theirs, std::uint64_t stamp) {
  return theirs.runs().empty() || stamp >= present_run(theirs).first() || is_in_runs(theirs, stamp);
}

bool Lineage::continues(const wire::Lineage& later, const wire::Lineage& earlier) {
  return later.runs().empty() || earlier.runs().empty() ||
         later.runs(0).first() <= present_run(earlier).first();
}

bool Lineage::has(std::uint64_t stamp) const { return is_in_runs(state_, stamp); }

void Lineage::on_stamp(NodeId peer, std::uint64_t stamp) {
  (*state_.mutable_seen())[peer.value()] = unsaved_[peer] = stamp;
}

void Lineage::start_afresh(std::uint64_t lost_stamp, Duration wall_time) {
  const std::uint64_t last = present_run(state_).last();
  state_.clear_runs();
  begin_run(std::max(last, lost_stamp), wall_time);
}

void Lineage::take_rank(std::uint64_t rank) {
  state_.set_rank(rank);
  are_runs_saved_ = false;
}

std::uint64_t Lineage::needed_rank(NodeId peer, std::uint64_t address) const {
  const auto last = whereabouts_.find(peer);
  if (last == whereabouts_.end()) return 0;
  return last->second.rank + (last->second.address == address ? 0 : 1);
}

bool Lineage::admit(NodeId peer, std::uint64_t address, std::uint64_t rank) {
  if (rank < needed_rank(peer, address)) return false;
  // Nobody waits for the first record of a peer.
  const auto [place, is_first] = whereabouts_.try_emplace(peer, Whereabouts{address, rank});
  Whereabouts& last = place->second;
  const bool has_risen = rank > last.rank;
  if (has_risen) last = {address, rank, ++moves_};
  if (is_first || has_risen) are_runs_saved_ = false;
  return last.move <= durable_moves_;
}

void Lineage::on_synced() {
  durable_stamp_ = syncing_stamp_;
  durable_moves_ = syncing_moves_;
}

void Lineage::tick() {
  if (!is_stamping_ || ++stamping_ticks_ != memory_ticks) return;
  state_.mutable_runs()->DeleteSubrange(0, state_.runs_size() - 1);
  are_runs_saved_ = false;
}

wire::Lineage Lineage::take_change(bool is_whole) {
  wire::Lineage::Run& run = *state_.mutable_runs()->rbegin();
  if (is_stamping_) run.set_last(syncing_stamp_ = run.last() + 1);
  wire::Lineage change;
  if (std::exchange(are_runs_saved_, true) && !is_whole) {
    change.set_stamp(run.last());
    for (const auto& [peer, stamp] : unsaved_) (*change.mutable_seen())[peer.value()] = stamp;
  } else {
    change = state_;
    for (const auto& [peer, last] : whereabouts_) {
      wire::Lineage::Whereabouts& saved = (*change.mutable_whereabouts())[peer.value()];
      saved.set_address(last.address);
      saved.set_rank(last.rank);
    }
    syncing_moves_ = moves_;
  }
  unsaved_.clear();
  return change;
}

void Lineage::apply(const wire::Lineage& change, wire::Lineage& saved) {
  for (const auto& [peer, stamp] : change.seen()) (*saved.mutable_seen())[peer] = stamp;
  if (!change.runs().empty()) {
    *saved.mutable_runs() = change.runs();
    saved.set_rank(change.rank());
    *saved.mutable_whereabouts() = change.whereabouts();
  } else if (!saved.runs().empty()) {
    saved.mutable_runs()->rbegin()->set_last(change.stamp());
  }
}

}  // namespace perdure::store
