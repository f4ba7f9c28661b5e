#include "process/history/retention.h"

#include <algorithm>

#include "outside/outside.h"
#include "process/history/leftovers.h"
#include "process/history/output_frames.h"

namespace perdure::process {
namespace {

/// Marks need be no closer than this.
constexpr std::uint64_t gap_bytes_min = 4 << 10;
constexpr std::int64_t gap_seconds_min = 1;
constexpr std::uint64_t no_limit = UINT64_MAX;

/// Whether two marks are so close, for their distance from the last, that none is needed between.
bool are_close(const Stream& stream, int earlier, int later) {
  const auto& offsets = stream.mark_offsets();
  const auto& seconds = stream.mark_seconds();
  return offsets[later] - offsets[earlier] <=
             std::max(gap_bytes_min, (*offsets.rbegin() - offsets[later]) / 2) &&
         seconds[later] - seconds[earlier] <=
             std::max(gap_seconds_min, (*seconds.rbegin() - seconds[later]) / 2);
}

void erase_mark(Stream& stream, int place) {
  stream.mutable_mark_offsets()->erase(stream.mark_offsets().begin() + place);
  stream.mutable_mark_seconds()->erase(stream.mark_seconds().begin() + place);
}

std::uint64_t cut_for(const Stream& stream, std::uint64_t bytes, std::uint64_t age_s,
                      Duration now) {
  const std::int64_t now_s = std::chrono::floor<std::chrono::seconds>(now).count();
  std::uint64_t cut = 0;
  for (int i = 0; i < stream.mark_offsets_size(); ++i) {
    const bool is_surplus = end_of(stream) - stream.mark_offsets(i) >= bytes;
    if (!is_surplus && std::cmp_less(now_s - stream.mark_seconds(i), age_s)) break;
    cut = stream.mark_offsets(i);
  }
  return cut;
}

}  // namespace

void mark_end(Stream& stream, Duration now) {
  std::int64_t second = std::chrono::ceil<std::chrono::seconds>(now).count();
  if (!stream.mark_seconds().empty()) second = std::max(second, *stream.mark_seconds().rbegin());
  stream.add_mark_offsets(end_of(stream));
  stream.add_mark_seconds(second);
  const int last = stream.mark_offsets_size() - 1;
  // Most appends only move the last mark.
  if (last >= 2 && are_close(stream, last - 2, last)) return erase_mark(stream, last - 1);
  for (int place = last - 2; place > 0; --place) {
    if (are_close(stream, place - 1, place + 1)) erase_mark(stream, place);
  }
  while (stream.mark_offsets_size() > 1 && stream.mark_offsets(1) <= stream.start()) {
    erase_mark(stream, 0);
  }
}

void unmark_end(Stream& stream) {
  if (!stream.mark_offsets().empty()) erase_mark(stream, stream.mark_offsets_size() - 1);
}

std::vector<Entry> expiries(const Streams& streams, const outside::Retention& retention,
                            Duration now) {
  const auto limit = [](bool is_set, std::uint64_t value) { return is_set ? value : no_limit; };
  const std::pair of_output(limit(retention.has_output_bytes(), retention.output_bytes()),
                            limit(retention.has_output_age_s(), retention.output_age_s()));
  const std::pair of_journals(limit(retention.has_journal_bytes(), retention.journal_bytes()),
                              limit(retention.has_journal_age_s(), retention.journal_age_s()));
  std::vector<Entry> due;
  for (const auto& [name, stream] : streams.all()) {
    if (holds_leftovers(name)) continue;
    const auto [bytes, age_s] = name == output_stream ? of_output : of_journals;
    const std::uint64_t cut = cut_for(stream, bytes, age_s, now);
    if (cut <= stream.start()) continue;
    Entry::Trim& trim = *due.emplace_back().mutable_expired();
    trim.set_stream(name);
    trim.set_offset(cut);
  }
  return due;
}

std::optional<Duration> next_expiry(const Streams& streams, const outside::Retention& retention) {
  constexpr std::uint64_t age_s_max = std::chrono::years(100) / 1s;
  std::optional<Duration> next;
  for (const auto& [name, stream] : streams.all()) {
    if (holds_leftovers(name)) continue;
    const bool is_output = name == output_stream;
    if (!(is_output ? retention.has_output_age_s() : retention.has_journal_age_s())) continue;
    const auto mark = std::ranges::upper_bound(stream.mark_offsets(), stream.start());
    if (mark == stream.mark_offsets().end()) continue;
    const std::uint64_t age_s = is_output ? retention.output_age_s() : retention.journal_age_s();
    const Duration due = std::chrono::seconds(
        stream.mark_seconds(mark - stream.mark_offsets().begin()) + std::min(age_s, age_s_max));
    next = std::min(due, next.value_or(due));
  }
  return next;
}

}  // namespace perdure::process
