#include "lab/check/figures/comeback.h"

#include <algorithm>

namespace perdure::lab::check {

Time ready_time(const Life& life) {
  for (const Message& message : life.traced->messages) {
    if (message.time >= life.caught_up && message.step->has(trace::Step::ready)) {
      return message.time;
    }
  }
  return never;
}

void add_probes(const Process& process, const Life& life, Time until, std::vector<Probe>& probes) {
  const Span issued{life.caught_up, std::min(life.running.until, until)};
  std::map<trace::ServerId, bool> replaced;
  const auto first = std::ranges::lower_bound(process.calls, issued.from, {}, &Call::issued);
  for (const Call& call : std::span(first, process.calls.end())) {
    if (call.issued() >= issued.until) break;
    // The end of a life that is moved may be noticed only after the next has sent its own probes.
    if (call.issue->op != trace::Op::probe || &process.lives[call.issued_in->life] > &life)
      continue;
    const trace::ServerId server = call.issue->server;
    if (call.succeeded()) probes.push_back({server, call.answered()});
    if (call.outcome == nullptr) probes.push_back({server, never});
    if (!call.succeeded() || replaced.contains(server)) replaced[server] = call.succeeded();
  }
  for (const auto& [server, answered] : replaced) {
    if (!answered) probes.push_back({server, never});
  }
}

Time all_answered(const History& history, std::span<const Probe> probes, Time time,
                  Counted counted) {
  for (Time previous = 0; time != previous && time != never;) {
    previous = time;
    for (const Probe& probe : probes) {
      if (probe.answered <= time) continue;
      if (counted == Counted::all_servers ||
          !history.faults.was_down(probe.server, previous, previous)) {
        time = probe.answered;
      }
    }
  }
  return time;
}

}  // namespace perdure::lab::check
