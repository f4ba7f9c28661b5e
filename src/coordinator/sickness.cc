#include "coordinator/sickness.h"

#include <algorithm>
#include <ranges>

namespace perdure::coordinator {
namespace {

/// Drop-outs are remembered for this many times the patience.
constexpr int memory_spans = 5;
constexpr std::ptrdiff_t drop_outs_of_unsteady = 3;
constexpr std::ptrdiff_t drop_outs_of_flapping = 5;
/// Nothing is known of the time between two surveys that are further apart.
constexpr Duration survey_gap_max = 3s;

}  // namespace

void Sickness::observe(const Survey& survey, const Terrain& terrain,
                       const std::set<NodeId>& deposed, Instant now) {
  const Duration passed = std::min(now - observed_at_.value_or(now), survey_gap_max);
  observed_at_ = now;
  std::erase_if(records_, [&](const auto& entry) { return !terrain.may_hold(entry.first); });

  const Symptoms symptoms(survey, terrain);
  std::map<NodeId, std::optional<store::Ailment>> crawls;
  for (const NodePlace& place : terrain.places()) {
    records_.try_emplace(place.id, Record{.catching_up_since = now});
    if (const auto crawl = crawl_of(place.id, symptoms, now)) crawls[place.id] = crawl;
  }
  if (crawls.size() * 2 >= survey.answered.size()) crawls.clear();

  std::vector<std::ptrdiff_t> counts;
  for (auto& [node, record] : records_) {
    if (survey.drained.contains(node)) {
      record = {.catching_up_since = now, .sick_at = record.sick_at};
      continue;
    }
    note_presence(record, symptoms.absent.contains(node) || deposed.contains(node), now);
    note_pace(record, crawls[node], passed, now);
    counts.push_back(std::ssize(record.drop_outs));
  }
  std::ranges::sort(counts);
  usual_drop_outs_ = counts.empty() ? 0 : counts[counts.size() / 2];
}

std::optional<store::Ailment> Sickness::crawl_of(NodeId node, const Symptoms& symptoms,
                                                 Instant now) {
  std::optional<Instant>& since = records_.at(node).catching_up_since;
  const bool is_behind = symptoms.behind.contains(node);
  if (symptoms.absent.contains(node)) {
    since = now;
  } else if (symptoms.unproven.contains(node)) {
    since = since.value_or(now);
  } else if (!is_behind) {
    since.reset();
  }
  if (symptoms.slow.contains(node)) return symptoms.slow.at(node);
  const bool is_excused = since && now - *since < quarantine_spans * patience_;
  return is_behind && !is_excused ? std::optional(store::BEHIND) : std::nullopt;
}

void Sickness::note_presence(Record& record, bool is_out, Instant now) const {
  auto& drop_outs = record.drop_outs;
  const bool was_out = std::exchange(record.is_out, is_out);
  if (is_out && !was_out) {
    drop_outs.push_back({now, now});
    if (record.sick_at) record.sick_at = now;
  }
  if (is_out) drop_outs.back().ended = now;
  while (!drop_outs.empty() && now - drop_outs.front().ended > memory_spans * patience_) {
    drop_outs.pop_front();
  }
}

void Sickness::note_pace(Record& record, std::optional<store::Ailment> crawl, Duration passed,
                         Instant now) const {
  record.crawled = std::clamp(record.crawled + (crawl ? passed : -passed), Duration{}, patience_);
  if (!crawl) return;
  // A slow loop or disk is why a node is behind, and so says more.
  if (*crawl != store::BEHIND || record.crawled <= passed) record.crawl = *crawl;
  // Any machine has a slow second now and then, which must not keep it there for good.
  if (record.sick_at && record.crawled >= patience_ / 4) record.sick_at = now;
}

std::ptrdiff_t Sickness::excess_of(const Record& record) const {
  return std::ssize(record.drop_outs) - 2 * usual_drop_outs_;
}

bool Sickness::is_unsteady(NodeId node) const {
  return records_.contains(node) && excess_of(records_.at(node)) >= drop_outs_of_unsteady;
}

Duration Sickness::absence_of(NodeId node) const {
  Duration total{};
  if (!records_.contains(node)) return total;
  for (const auto& [began, ended] : records_.at(node).drop_outs) total += ended - began;
  return total;
}

std::optional<store::Ailment> Sickness::diagnose(const Record& record) const {
  // A burst of restarts is one incident. And the median falls as old incidents are forgotten, so
  // only a fresh drop-out is judged.
  const auto& drop_outs = record.drop_outs;
  if (record.is_out && excess_of(record) >= drop_outs_of_flapping &&
      drop_outs.back().began - drop_outs.front().began >= patience_) {
    return store::FLAPPING;
  }
  return record.crawled >= patience_ ? std::optional(record.crawl) : std::nullopt;
}

store::Quarantine Sickness::review(const store::Quarantine& present, const Terrain& terrain,
                                   Instant now) {
  store::Quarantine wanted;
  const std::size_t room = terrain.nodes_to_spare();
  for (auto& [node, record] : records_) {
    if (!present.contains(node)) {
      // Its time is up, or an operator has ended it. Either way it starts afresh.
      if (record.sick_at) record = {.catching_up_since = now};
      continue;
    }
    // A new coordinator does not know for how long it has been well.
    record.sick_at = record.sick_at.value_or(now);
    if (now - *record.sick_at < quarantine_spans * patience_ && wanted.size() < room) {
      wanted[node] = present.at(node);
    }
  }
  for (const auto& [node, record] : records_) {
    if (wanted.size() == room || present.contains(node)) continue;
    if (const auto ailment = diagnose(record)) wanted[node] = *ailment;
  }
  return wanted;
}

}  // namespace perdure::coordinator
