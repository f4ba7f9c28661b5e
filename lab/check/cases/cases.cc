#include "lab/check/cases/cases.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "lab/check/cases/chronicle.h"
#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

constexpr std::size_t cases_per_kind = 4;
constexpr std::size_t places_listed = 12;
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

/// The cases of one kind, in any order.
struct Kind {
  std::string name;
  std::vector<Case> cases = {};
};

void add_violations(const History& history, const Findings& findings, std::vector<Kind>& kinds) {
  for (int property = p1; property <= p13; ++property) {
    // Each of these repeats another's.
    if (property == p11) continue;
    Kind& kind = kinds.emplace_back(fmt::format("P{}", property));
    for (const Violation& violation : findings.kept(static_cast<Property>(property)))
      kind.cases.push_back(about(history, kind.name + ": " + violation.text, violation));
  }
}

void add_lost_leases(std::span<const LostLease> losses, std::vector<Kind>& kinds) {
  using enum LostLease::Holder;
  for (const auto& [holder, words] :
       {std::pair(timely, "renewed in time"), std::pair(held_up, "was held up"),
        std::pair(late, "was late")}) {
    Kind& kind = kinds.emplace_back(fmt::format("Lost leases whose holder {}", words));
    for (const LostLease& loss : losses) {
      if (loss.holder != holder) continue;
      const Call& call = *loss.refused;
      kind.cases.push_back(about_call(
          fmt::format("Lost lease: plan-{} {}, and call {} was refused. Call {} began the term",
                      call.process(), words, call.issue->call, loss.renewed->issue->call),
          call, loss.renewed->issued(), call.answered()));
    }
  }
}

Kind false_timeouts(const History& history) {
  Kind kind{"False timeouts"};
  for (const Process& process : history.processes) {
    const auto first = std::ranges::find_if(process.timeouts, [&](const Report& timeout) {
      return history.is_false_timeout(process, timeout);
    });
    if (first == process.timeouts.end()) continue;
    const Call& call = *first->call;
    kind.cases.push_back(about_call(
        fmt::format("False timeout: plan-{} call {}, at {:.3f}", call.process(), call.issue->call,
                    to_seconds(first->node->seen - history.run.load.from)),
        call, call.issued(), call.answered()));
  }
  return kind;
}

/// Where its process was when it began, or empty.
std::string machine_of(const History& history, const Case& one) {
  std::string name;
  if (!one.process) return name;
  for (const Life& life : history.processes[*one.process].lives) {
    if (name.empty() || (life.caught_up != never && life.began <= one.span.from + margin))
      name = history.run.machines[life.traced->machine].name;
  }
  return name;
}

/// Cases that share a place mostly share a cause.
struct Group {
  std::string place;
  std::vector<const Case*> cases;
};

/// The largest comes first.
std::vector<Group> grouped(const Kind& kind, const auto& place_of) {
  std::map<std::string, std::vector<const Case*>> by_place;
  for (const Case& one : kind.cases) by_place[place_of(one)].push_back(&one);
  std::vector<Group> groups;
  for (auto& [place, cases] : by_place) {
    std::ranges::stable_sort(cases, {}, [](const Case* one) { return one->span.from; });
    groups.push_back({place, std::move(cases)});
  }
  std::ranges::stable_sort(groups, std::greater(), [](auto& one) { return one.cases.size(); });
  return groups;
}

std::string describe(const History& history, std::span<const Group> groups) {
  std::string text;
  for (const auto& [place, cases] : groups.first(std::min(groups.size(), places_listed))) {
    if (place.empty()) continue;
    const auto seconds = [&](const Case* one) {
      return to_seconds(one->span.from + margin - history.run.load.from);
    };
    text += fmt::format("  {} at {}, which began from {:.1f} to {:.1f}. {}\n", cases.size(), place,
                        seconds(cases.front()), seconds(cases.back()), cases.front()->title);
  }
  return text;
}

/// Says where they were, and adds the first of each of the largest groups to `cases`.
std::string choose(const History& history, const Kind& kind, std::vector<Case>& cases) {
  if (kind.cases.empty()) return "";
  const auto machines = grouped(kind, std::bind_front(machine_of, std::cref(history)));
  const auto servers =
      grouped(kind, [](const Case& one) { return one.server ? name_of(*one.server) : ""; });
  std::set<const Case*> chosen;
  for (std::size_t i = 0; i < cases_per_kind && chosen.size() < cases_per_kind; ++i) {
    for (const auto* groups : {&machines, &servers}) {
      if (i < groups->size() && chosen.insert((*groups)[i].cases.front()).second)
        cases.push_back(*(*groups)[i].cases.front());
    }
  }
  return fmt::format("{}: {}, on {} machines.\n", kind.name, kind.cases.size(), machines.size()) +
         describe(history, machines) + describe(history, servers);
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
  std::vector<Kind> kinds;
  add_violations(history, findings, kinds);
  add_lost_leases(measurements.lost_leases, kinds);
  kinds.push_back(false_timeouts(history));
  std::vector<Case> cases;
  std::string places;
  for (const Kind& kind : kinds) places += choose(history, kind, cases);
  add_longest_pauses(measurements.changes, cases);

  const std::vector<NodeEvent> events = node_events(history.evidence);
  std::vector<std::string> texts(cases.size());
  in_parallel(cases.size(),
              [&](std::size_t i) { texts[i] = chronicle(history, events, cases[i]); });
  std::string all = fmt::format(
      "{}, seed {}. Times are seconds from the start of the load, which was {:.3f} in Unix time.\n",
      history.run.scenario, history.run.seed, to_seconds(history.run.load.from));
  all += places;
  for (const std::string& text : texts) all += text;
  return all;
}

}  // namespace perdure::lab::check
