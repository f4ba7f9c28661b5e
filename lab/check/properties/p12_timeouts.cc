// P12. Timeouts.

#include <algorithm>
#include <unordered_set>

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

/// For the error in placing a reading of the process's clock in real time.
constexpr Time clock_slack = 50 * millisecond;
/// How late a timer may be before it counts as never firing.
constexpr Time timer_slack = 5 * second;

std::int64_t running_ns(const Node& node) { return node.step->inputs.running_ns; }

void check_allowance(const Process& process, const Report& timeout, Time allowance,
                     Findings& findings) {
  const Node& start = *timeout.call->issued_in;
  const Time by_its_clock = running_ns(*timeout.node) - running_ns(start);
  const Time by_the_recorder =
      process.running_between(process.real_time_of(start, running_ns(start)), timeout.node->seen);
  if (by_its_clock < allowance) {
    findings.add(p12, *timeout.call, "timed out after {:.3f} s on its process's clock",
                 to_seconds(by_its_clock));
  } else if (by_the_recorder < allowance - clock_slack) {
    findings.add(p12, *timeout.call, "timed out when its process had been up for {:.3f} s of it",
                 to_seconds(by_the_recorder));
  }
}

/// The longest that one life, on a sound machine, waited for the call while its server was down.
/// Other waits may be the runtime's own delays, which a timeout leaves out.
Time longest_wait_for_server(const History& history, const Process& process, const Call& call) {
  Time longest = 0;
  for (const Faults::Outage& outage : history.faults.outages(call.issue->server)) {
    for (const Life& life : process.lives) {
      const Time from = std::max({call.issued(), life.caught_up, outage.span.from});
      const Time until =
          std::min({call.answered(), life.traced->messages.back().time, outage.span.until});
      if (from < until && !history.faults.was_harmed(life.traced->machine, from, until) &&
          history.faults.racks_harmed(from, until) <= 1) {
        longest = std::max(longest, until - from);
      }
    }
  }
  return longest;
}

}  // namespace

void check_timeouts(const History& history, const Process& process, Findings& findings) {
  for (std::size_t i = 1; i < process.chain.size(); ++i) {
    const Time change = running_ns(*process.chain[i]) - running_ns(*process.chain[i - 1]);
    if (change >= 0) continue;
    findings.add(p12, process, "saw its monotonic clock go back by {:.6f} s at step {}",
                 to_seconds(-change), process.chain[i]->step->number);
  }

  const Time allowance = from_seconds(history.run.timeout_s);
  std::unordered_set<const Call*> timed_out;
  for (const Report& timeout : process.timeouts) {
    timed_out.insert(timeout.call);
    check_allowance(process, timeout, allowance, findings);
  }
  const Time limit = allowance + timer_slack;
  for (const Call& call : process.calls) {
    if (call.answered() - call.issued() <= limit || !call.on_server() ||
        timed_out.contains(&call)) {
      continue;
    }
    if (const Time wait = longest_wait_for_server(history, process, call); wait > limit) {
      findings.add(p12, call, "waited {:.1f} s for a server that was down, and never timed out",
                   to_seconds(wait));
    }
  }
}

}  // namespace perdure::lab::check
