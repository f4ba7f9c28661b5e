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
                       const std::set<NodeId>& deposed, bool is_in_upheaval, Instant now) {
  const Duration passed = std::min(now - observed_at_.value_or(now), survey_gap_max);
  observed_at_ = now;
  std::erase_if(records_, [&](const auto& entry) { return !terrain.may_hold(entry.first); });

  const Symptoms symptoms(survey, terrain);
  std::map<NodeId, std::optional<store::Ailment>> crawls;
  for (const NodePlace& place : terrain.places()) {
    records_.try_emplace(place.id, Record{.catching_up_since = now});
    if (const auto crawl = crawl_of(place.id, symptoms, now)) crawls[place.id] = crawl;
  }
  if (crawls.size() * 2 >= survey.answered.size() || is_in_upheaval) crawls.clear();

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
                                   bool may_add_crawler, Instant now) {
  store::Quarantine wanted;
  const std::size_t room = terrain.nodes_to_spare();
  for (auto& [node, record] : records_) {
    if (!present.contains(node)) {
      // Its time is up, or an operator has ended it. Either way it starts afresh.
      if (record.sick_at) record = {.catching_up_since = now};
      continue;
    }
    // After a restart of the site, nobody knows for how long it has been well.
    record.sick_at = record.sick_at.value_or(now);
    if (now - *record.sick_at < quarantine_spans * patience_ && wanted.size() < room) {
      wanted[node] = present.at(node);
    }
  }
  for (const auto& [node, record] : records_) {
    if (wanted.size() == room || present.contains(node)) continue;
    const std::optional<store::Ailment> ailment = diagnose(record);
    if (!ailment) continue;
    if (*ailment != store::FLAPPING) {
      if (!may_add_crawler || (added_crawler_at_ && now - *added_crawler_at_ < patience_ / 2))
        continue;
      added_crawler_at_ = now;
    }
    wanted[node] = *ailment;
  }
  return wanted;
}

bool Sickness::is_crawling(NodeId node) const {
  return records_.contains(node) && records_.at(node).crawled >= patience_ / 4;
}

void Sickness::save(Notes& notes, Ages ages) const {
  for (const auto& [node, record] : records_) {
    if (record.drop_outs.empty() && record.crawled == Duration{} && !record.sick_at) continue;
    Notes::Node& noted = (*notes.mutable_nodes())[node.value()];
    for (const auto& [began, ended] : record.drop_outs) {
      Notes::DropOut& drop_out = *noted.add_drop_outs();
      drop_out.set_began_ms(ages.of(began));
      drop_out.set_ended_ms(ages.of(ended));
    }
    noted.set_is_out(record.is_out);
    noted.set_crawled_for_ms(record.crawled / 1ms);
    noted.set_crawl(record.crawl);
    if (record.sick_at) noted.set_sick_ms(ages.of(*record.sick_at));
    if (record.catching_up_since)
      noted.set_catching_up_since_ms(ages.of(*record.catching_up_since));
  }
}

void Sickness::recall(const Notes& notes, Ages ages) {
  for (const auto& [node, noted] : notes.nodes()) {
    if (noted.drop_outs().empty() && noted.crawled_for_ms() == 0 && !noted.has_sick_ms()) continue;
    Record& record = records_[NodeId{node}];
    for (const Notes::DropOut& one : noted.drop_outs()) {
      record.drop_outs.push_back({ages.instant(one.began_ms()), ages.instant(one.ended_ms())});
    }
    record.is_out = noted.is_out() && !record.drop_outs.empty();
    record.crawled = 1ms * noted.crawled_for_ms();
    record.crawl = noted.crawl();
    if (noted.has_sick_ms()) record.sick_at = ages.instant(noted.sick_ms());
    if (noted.has_catching_up_since_ms()) {
      record.catching_up_since = ages.instant(noted.catching_up_since_ms());
    }
  }
}

}  // namespace perdure::coordinator
