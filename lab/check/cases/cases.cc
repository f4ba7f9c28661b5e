#include "lab/check/cases/cases.h"

#include <algorithm>

#include "lab/check/cases/chronicle.h"
#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

constexpr std::size_t cases_per_kind = 4;
constexpr Time margin = 3 * second;

Case about_call(std::string title, const Call& call, Time from, Time until) {
  return {.title = std::move(title),
          .process = call.process(),
          .call = &call,
          .server = call.on_server() ? std::optional(call.issue->server) : std::nullopt,
          .span = {from - margin, until == never ? never : until + margin}};
}

Case about(const History& history, const std::string& title, const Violation& violation) {
  if (const Call* call = violation.culprit)
    return about_call(title, *call, call->issued(), call->answered());
  Span span{history.run.load.from, never};
  if (const auto [from, until] = violation.span; until != never)
    span = {from - margin, until + margin};
  return {.title = title, .process = violation.process, .server = violation.server, .span = span};
}

void add_violations(const History& history, const Findings& findings, std::vector<Case>& cases) {
  for (int property = p1; property <= p13; ++property) {
    // Each of these repeats another's.
    if (property == p11) continue;
    std::set<std::pair<std::optional<std::uint32_t>, std::optional<trace::ServerId>>> told;
    for (const Violation& violation : findings.kept(static_cast<Property>(property))) {
      if (told.size() < cases_per_kind && told.emplace(violation.process, violation.server).second)
        cases.push_back(
            about(history, fmt::format("P{}: {}", property, violation.text), violation));
    }
  }
}

void add_lost_leases(std::span<const LostLease> losses, std::vector<Case>& cases) {
  using enum LostLease::Holder;
  for (const auto& [holder, words] :
       {std::pair(timely, "renewed in time"), std::pair(held_up, "was held up"),
        std::pair(late, "was late")}) {
    std::size_t told = 0;
    for (const LostLease& loss : losses) {
      if (loss.holder != holder || ++told > cases_per_kind) continue;
      const Call& call = *loss.refused;
      cases.push_back(about_call(
          fmt::format("Lost lease: plan-{} {}, and call {} was refused. Call {} began the term",
                      call.process(), words, call.issue->call, loss.renewed->issue->call),
          call, loss.renewed->issued(), call.answered()));
    }
  }
}

void add_false_timeouts(const History& history, std::vector<Case>& cases) {
  std::vector<const Report*> firsts;
  for (const Process& process : history.processes) {
    const auto first = std::ranges::find_if(process.timeouts, [&](const Report& timeout) {
      return history.is_false_timeout(process, timeout);
    });
    if (first != process.timeouts.end()) firsts.push_back(&*first);
  }
  std::ranges::stable_sort(firsts, {}, [](const Report* timeout) { return timeout->node->seen; });
  // Spread over the run, since those of one moment mostly share a cause.
  const std::size_t count = std::min(cases_per_kind, firsts.size());
  for (std::size_t i = 0; i < count; ++i) {
    const Report& timeout = *firsts[i * firsts.size() / count];
    const Call& call = *timeout.call;
    cases.push_back(about_call(
        fmt::format("False timeout: plan-{} call {}, at {:.3f}", call.process(), call.issue->call,
                    to_seconds(timeout.node->seen - history.run.load.from)),
        call, call.issued(), call.answered()));
  }
}

void add_longest_pauses(std::span<const Change> changes, std::vector<Case>& cases) {
  std::vector<Change> planned;
  std::ranges::copy_if(changes, std::back_inserter(planned), &Change::is_planned);
  std::ranges::stable_sort(planned, std::greater(), [](auto& one) { return one.move.pause(); });
  for (const Change& change : std::span(planned).first(std::min(cases_per_kind, planned.size()))) {
    const Move& move = change.move;
    cases.push_back({.title = fmt::format("Longest pauses: plan-{} paused for {:.3f} s",
                                          change.process, to_seconds(move.pause())),
                     .process = change.process,
                     .span = {move.stopped - second, move.resumed + second}});
  }
}

}  // namespace

std::string cases_of(const History& history, const Measurements& measurements,
                     const Findings& findings) {
  std::vector<Case> cases;
  add_violations(history, findings, cases);
  add_lost_leases(measurements.lost_leases, cases);
  add_false_timeouts(history, cases);
  add_longest_pauses(measurements.changes, cases);

  const std::vector<NodeEvent> events = node_events(history.evidence);
  std::vector<std::string> texts(cases.size());
  in_parallel(cases.size(),
              [&](std::size_t i) { texts[i] = chronicle(history, events, cases[i]); });
  std::string all = fmt::format(
      "{}, seed {}. Times are seconds from the start of the load, which was {:.3f} in Unix time.\n",
      history.run.scenario, history.run.seed, to_seconds(history.run.load.from));
  for (const std::string& text : texts) all += text;
  return all;
}

}  // namespace perdure::lab::check
