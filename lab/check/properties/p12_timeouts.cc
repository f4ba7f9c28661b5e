// P12. Timeouts.

#include <algorithm>
#include <map>
#include <unordered_set>

#include "lab/check/parallel.h"
#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

/// For the error in placing a reading of the process's clock in real time.
constexpr Time clock_slack = 50 * millisecond;
/// How late a timer may be before it counts as never firing.
constexpr Time timer_slack = 5 * second;
/// A silent replicated server may be taken for slow for this much longer (docs/design/calls.md).
constexpr Time doubt_max = 30 * second;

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

/// From when the server counts as down. One that is slow to die is only silent at first.
Time down_from(const Run& run, trace::ServerId server, const Faults::Outage& outage) {
  Time from = std::max(outage.span.from, outage.confirmed);
  for (const auto& [name, dying] : run.deaths) {
    if (dying.from < outage.span.from || dying.from >= outage.span.until || name != name_of(server))
      continue;
    from = std::max(from, std::min(dying.until, dying.from + doubt_max));
  }
  return from;
}

/// The longest that one life, on a sound machine, waited for the call while its server was down.
/// Other waits may be the runtime's own delays, which a timeout leaves out.
Time longest_wait_for_server(const History& history, const Process& process, const Call& call) {
  Time longest = 0;
  for (const Faults::Outage& outage : history.faults.outages(call.issue->server)) {
    if (outage.fails_over || overlap(outage.span, call.issued(), call.answered()) == 0) continue;
    const Time down = down_from(history.run, call.issue->server, outage);
    for (const Life& life : process.lives) {
      const Time from = std::max({call.issued(), life.caught_up, down});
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

/// The same for a replicated server whose machine was lost, and that did not fail over. The wait
/// counts only until the faults change, since a successor that starts makes the count start over.
Time longest_wait_for_failover(const History& history, const Process& process, const Call& call) {
  Time longest = 0;
  for (const Faults::Outage& outage : history.faults.outages(call.issue->server)) {
    if (!outage.fails_over || outage.full) continue;
    const Time end = std::min(call.answered(), history.faults.next_change(outage.span.from));
    for (const Life& life : process.lives) {
      const Time from = std::max({call.issued(), life.caught_up, outage.span.from});
      const Time until = std::min(end, life.traced->messages.back().time);
      if (from < until) longest = std::max(longest, process.longest_logging(from, until));
    }
  }
  return longest;
}

/// When calls were first answered after each of a server's crashes, by the end of that outage.
using FirstAnswers = std::map<std::pair<trace::ServerId, Time>, Time>;

/// The end of the server's last outage before `time`, if that was a crash.
std::optional<Time> launched_before(const Faults& faults, trace::ServerId server, Time time) {
  const Faults::Outage* last = nullptr;
  for (const Faults::Outage& outage : faults.outages(server)) {
    if (outage.span.until > time) continue;
    if (last == nullptr || outage.span.until > last->span.until) last = &outage;
  }
  return last != nullptr && last->crash ? std::optional(last->span.until) : std::nullopt;
}

FirstAnswers first_answers(const History& history) {
  const auto note = [&](const Process& process, FirstAnswers& firsts) {
    for (const Call& call : process.calls) {
      if (!call.on_server() || !call.succeeded()) continue;
      // An earlier call's answer may be the last incarnation's, taken from a log.
      const auto launch = launched_before(history.faults, call.issue->server, call.answered());
      if (!launch || call.issued() < *launch) continue;
      Time& first = firsts.try_emplace({call.issue->server, *launch}, never).first->second;
      first = std::min(first, call.answered());
    }
  };
  FirstAnswers firsts;
  for (const FirstAnswers& part : in_parts<FirstAnswers>(history.processes, note)) {
    for (const auto& [launch, time] : part) {
      Time& first = firsts.try_emplace(launch, never).first->second;
      first = std::min(first, time);
    }
  }
  return firsts;
}

/// Whether its server had long been launched, and nothing but the runtime can have kept all calls
/// from it. Any other false timeout may be a stall of the host, which the record does not show.
bool was_kept_from_server(const History& history, const FirstAnswers& firsts,
                          const Report& timeout) {
  const trace::ServerId server = timeout.call->issue->server;
  const Time time = timeout.node->seen;
  const auto launch = launched_before(history.faults, server, time);
  if (!launch || !timeout.call->on_server() ||
      time - *launch < from_seconds(history.run.timeout_s) + timer_slack) {
    return false;
  }
  const auto first = firsts.find({server, *launch});
  const auto overlaps = [&](const StallRecord& stall) {
    return overlap(stall.span, *launch, time) > 0;
  };
  const bool may_lack_data =
      !history.faults.disk_losses(server).empty() ||
      (history.run.has_databases && server.kind != trace::ServerKind::storage);
  return (first == firsts.end() || first->second > time) && !may_lack_data &&
         !history.faults.slowed(*launch, time) &&
         std::ranges::none_of(history.run.stalls, overlaps);
}

}  // namespace

void check_false_timeouts(const History& history, Findings& findings) {
  using Reports = std::vector<Report>;
  const auto note = [&](const Process& process, Reports& reports) {
    for (const Report& timeout : process.timeouts) {
      if (history.is_false_timeout(process, timeout)) reports.push_back(timeout);
    }
  };
  std::optional<FirstAnswers> firsts;
  for (const Reports& part : in_parts<Reports>(history.processes, note)) {
    for (const Report& timeout : part) {
      if (!firsts) firsts = first_answers(history);
      if (was_kept_from_server(history, *firsts, timeout)) {
        findings.add(p12, *timeout.call, "timed out while the runtime kept it from its server");
      } else if (history.run.forbids_false_timeouts) {
        findings.add(p12, *timeout.call, "timed out though its server was up and reachable");
      }
    }
  }
}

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
    } else if (const Time silence = longest_wait_for_failover(history, process, call);
               silence > limit + doubt_max) {
      findings.add(p12, call, "waited {:.1f} s for a failover, and never timed out",
                   to_seconds(silence));
    }
  }
}

}  // namespace perdure::lab::check
