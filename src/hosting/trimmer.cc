#include "hosting/trimmer.h"

#include <cmath>
#include <numbers>
#include <ranges>

namespace perdure::hosting {
namespace {

using volumes::CopyState;

/// The period of summaries while a seeding or a full disk waits for one.
constexpr Duration urgent_summary_period = 200ms;

}  // namespace

Instant summary_due(ShardId shard, Instant last, Duration period) {
  // Multiples of the golden ratio spread any run of numbers evenly.
  const Duration point = std::chrono::duration_cast<Duration>(
      period * std::fmod(static_cast<double>(shard.value()) * std::numbers::phi, 1.0));
  const Instant latest = last + period + period / 2;
  return latest - (latest.time_since_epoch() - point) % period;
}

std::uint64_t Trimmer::kept_bytes() const {
  return volumes::kept_bytes(facilities_.store.disk().size_bytes());
}

// One full disk must fail no write merely because another member is restarting.
volumes::Room Trimmer::room() const {
  const std::uint64_t to_come = copies_.shard().room_bytes_to_come();
  const std::uint64_t bytes = std::max(room_bytes(), to_come - std::min(to_come, kept_bytes()));
  const std::uint64_t left = facilities_.store.room(copies_.shard().id()).bytes;
  return {.is_full = bytes == 0,
          .lacks_inodes = copies_.quorum_lacks_inodes(),
          .bytes = bytes,
          .allows_only_reuse = bytes == 0 && left > kept_bytes() / 4};
}

std::uint64_t Trimmer::room_bytes() const {
  const std::uint64_t room = facilities_.store.room(copies_.shard().id()).bytes;
  return room - std::min(room, kept_bytes());
}

bool Trimmer::is_short_of_room() const { return copies_.log().size_bytes() > room_bytes() / 4; }

bool Trimmer::can_afford_to_wait() const {
  return copies_.log().size_bytes() <= facilities_.limits.patient_bytes && !is_short_of_room();
}

bool Trimmer::has_room_for(VolumeId volume) const {
  if (facilities_.store.is_congested(copies_.shard().id())) return false;
  const Limits& limits = facilities_.limits;
  const CommittedLog& log = copies_.log();
  const std::size_t own_bytes = log.find(volume)->size_bytes;
  if (own_bytes < limits.fair_share_bytes) return true;
  // One server's large writes must not hold up a neighbour that is merely busy.
  const auto has_far_more = [&](const LoggedVolume& other) {
    return other.size_bytes > 2 * own_bytes;
  };
  const bool fits = log.size_bytes() < limits.untrimmed_bytes_max ||
                    (log.size_bytes() < 2 * limits.untrimmed_bytes_max &&
                     std::ranges::any_of(std::views::values(log.volumes()), has_far_more));
  return (fits && !is_short_of_room()) || awaits_own_flush(volume);
}

// A server flushes only once all its records are committed, and begins no batch meanwhile.
bool Trimmer::awaits_own_flush(VolumeId volume) const {
  const std::uint64_t trimmed = copies_.log().find(volume)->trimmed.index;
  for (const Summary& summary : copies_.log().summaries()) {
    // The store has ignored a trim to an earlier ballot's.
    if (summary.index <= trimmed_to_) continue;
    const auto last = summary.last.find(volume);
    if (last == summary.last.end() || last->second <= trimmed) continue;
    return copies_.reports().of(facilities_.self, volume).flushed() < last->second;
  }
  return false;
}

void Trimmer::on_appended(std::size_t size_bytes) {
  appended_bytes_ += size_bytes;
  all_appended_bytes_ += size_bytes;
  if (appended_bytes_ >= facilities_.limits.summary_bytes) summarize();
}

void Trimmer::summarize() {
  volumes::Record record = volumes::empty_record();
  for (const std::uint64_t mark : copies_.reports().awaited_marks()) record.add_marks(mark);
  summary_ = log_.summarize(std::move(record));
  summarized_at_ = facilities_.loop.now();
  appended_bytes_ = 0;
}

bool Trimmer::tend() {
  const CommittedLog& log = copies_.log();
  const bool has_news = std::ranges::any_of(
      std::views::values(log.volumes()),
      [&](const auto& one) { return !one.records.empty() && one.records.back().index > summary_; });
  const bool is_awaited = !copies_.reports().awaited_marks().empty();
  const bool is_full =
      is_short_of_room() || log.size_bytes() >= facilities_.limits.untrimmed_bytes_max;
  const Instant due = is_awaited || is_full ? summarized_at_ + urgent_summary_period
                                            : summary_due(copies_.shard().id(), summarized_at_,
                                                          facilities_.limits.summary_period);
  if ((has_news || is_awaited) && summary_ <= log_.committed() && facilities_.loop.now() >= due) {
    summarize();
  }
  for (const Summary& summary : std::views::reverse(log.summaries())) {
    if (summary.index <= trimmed_to_) break;
    if (!may_trim_to(summary)) continue;
    trimmed_to_ = summary.index;
    facilities_.store.trim(copies_.shard().id(), trimmed_to_);
  }
  return has_news || is_awaited || !can_afford_to_wait();
}

bool Trimmer::may_trim_to(const Summary& summary) const {
  const store::ShardConfig& config = copies_.shard().config();
  const store::Nodes holders =
      copies_.shard().needs_spares() ? store::named_nodes(config) : store::participants(config);
  for (const auto& [volume, last] : summary.last) {
    // Its conversion has been taken back since.
    if (copies_.log().find(volume) == nullptr) continue;
    const LoggedVolume& logged = *copies_.log().find(volume);
    if (logged.volume.is_retired() || logged.trimmed.index >= last) continue;
    for (const NodeId node : holders) {
      if (waits_for(node, volume, summary)) return false;
    }
    // One that a loss has ended may have no copy left, or its last on a node that has yet to
    // rejoin. Its records stay for a rebind, unless they hold up other volumes.
    if (logged.volume.replication().era() != copies_.shard().era()) {
      if (can_afford_to_wait()) return false;
      continue;
    }
    for (const store::DecidingSet& set : store::deciding_sets(config)) {
      if (!is_safe_with(set, volume, last)) return false;
    }
  }
  return true;
}

bool Trimmer::is_safe_with(const store::DecidingSet& set, VolumeId volume,
                           std::uint64_t index) const {
  const CopyReports& reports = copies_.reports();
  std::size_t whole = 0;
  std::size_t flushed = 0;
  std::size_t spooled = 0;
  store::Nodes holders = set.members;
  if (copies_.shard().needs_spares()) std::ranges::copy(set.spares, std::back_inserter(holders));
  for (const NodeId node : holders) {
    const CopyState& copy = reports.of(node, volume);
    const bool is_whole = copy.phase() == CopyState::WHOLE;
    // One that has yet to look at its disk may well be.
    if (is_whole || (copy.phase() == CopyState::UNKNOWN && reports.is_in_touch(node))) ++whole;
    if (synced(copy) >= index) ++(is_whole ? flushed : spooled);
  }
  const std::size_t quorum = store::quorum_of(set.members.size());
  // A spool stands in only for a copy that is lost or away, never for one that is slow.
  return flushed >= quorum || (flushed == whole && flushed >= 2 && flushed + spooled >= quorum);
}

bool Trimmer::waits_for(NodeId node, VolumeId volume, const Summary& summary) const {
  const CopyState& copy = copies_.reports().of(node, volume);
  if (synced(copy) >= summary.last.at(volume)) return false;
  const Limits& limits = facilities_.limits;
  if (can_afford_to_wait()) return true;
  const bool keeps_up = (copy.phase() == CopyState::WHOLE || copy.phase() == CopyState::SEEDING) &&
                        synced(copy) >= copies_.log().find(volume)->trimmed.index;
  return keeps_up && facilities_.loop.now() < summary.read_at + limits.patience;
}

}  // namespace perdure::hosting
