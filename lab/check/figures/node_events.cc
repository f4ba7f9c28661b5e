#include "lab/check/figures/node_events.h"

#include <algorithm>

namespace perdure::lab::check {
namespace {

using enum NodeEvent::Kind;

/// An event's subject is what comes before its words.
constexpr std::array<std::pair<NodeEvent::Kind, std::string_view>, 5> wordings{{
    {leads, ": owned at "},
    {serves, " runs here as "},
    {hands_over, ": no longer owned: handed over to "},
    {silence, " has fallen silent"},
    {calls_spares, ": its spares are needed"},
}};

}  // namespace

std::vector<NodeEvent> node_events(const Evidence& evidence) {
  std::vector<NodeEvent> events;
  for (int machine = 0; machine < std::ssize(evidence.logs); ++machine) {
    for (const LogLine& line : evidence.logs[machine]) {
      for (const auto& [kind, words] : wordings) {
        if (const std::size_t place = line.text.find(words); place != std::string::npos)
          events.push_back({kind, line.time, machine, line.text.substr(0, place)});
      }
    }
  }
  std::ranges::stable_sort(events, {}, &NodeEvent::time);
  return events;
}

nlohmann::ordered_json unrest_in(const Faults& faults, std::span<const NodeEvent> events,
                                 Span span) {
  const auto count = [&](NodeEvent::Kind kind) {
    return std::ranges::count_if(events, [&](const NodeEvent& event) {
      return event.kind == kind && span.from <= event.time && event.time < span.until &&
             faults.calm(event.time, event.time) && !faults.slowed(event.time, event.time);
    });
  };
  return {{"hand_overs", count(hands_over)},
          {"silences", count(silence)},
          {"calls_for_spares", count(calls_spares)}};
}

}  // namespace perdure::lab::check
