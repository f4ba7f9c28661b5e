// P9. No silent drop. P10. Reconnect storm.

#include <algorithm>
#include <cerrno>

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

/// A blocking dequeue may wait as long as the workload likes, but it too must end.
bool is_late(const Call& call, Time from, Time deadline) {
  if (call.outcome == nullptr) return true;
  return call.issue->op != trace::Op::dequeue_wait && call.answered() - from > deadline;
}

std::string lateness(const Call& call, Time from) {
  if (call.outcome == nullptr) return "never ended";
  return fmt::format("ended {:.1f} s after it could have", to_seconds(call.answered() - from));
}

/// An error that no server recorded. The replay and P13 judge those that one did, and P7 ESTALE.
bool is_refusal(const Call& call) {
  return call.outcome != nullptr && !call.succeeded() && !call.failed_with(ESTALE) &&
         call.effect == nullptr;
}

/// From when neither the call's server nor its process was down any more.
Time unhindered_from(const History& history, const Process& process, const Call& call) {
  Time from = call.issued();
  for (const Faults::Outage& outage : history.faults.outages(call.issue->server)) {
    if (outage.span.from <= call.answered()) from = std::max(from, outage.span.until);
  }
  for (const Life& life : process.lives) {
    if (life.traced->opened <= call.answered()) from = std::max(from, life.traced->opened);
  }
  return from;
}

}  // namespace

void check_no_silent_drop(const History& history, const Process& process, Findings& findings) {
  const Time deadline = from_seconds(history.run.deadline_s);
  const Time last_end = history.faults.last_end();
  const auto next_step =
      std::ranges::find_if(process.chain, [&](const Node* node) { return node->seen >= last_end; });
  if (process.drained() == never) {
    findings.add(p9, process, "never drained: it took {} steps in {} lives", process.chain.size(),
                 process.lives.size());
  } else if (next_step != process.chain.end() && (*next_step)->seen - last_end > deadline) {
    findings.add(p9, process, "ran again only {:.1f} s after the last fault",
                 to_seconds((*next_step)->seen - last_end));
  }

  for (const Call& call : process.calls) {
    const Time from = std::max(call.issued(), last_end);
    if (is_late(call, from, deadline)) {
      findings.add(p9, call, "{}", lateness(call, from));
    } else if (is_refusal(call) && history.faults.calm(call.issued() - deadline, call.answered())) {
      findings.add(p9, call, "was refused with {}, outside any recovery",
                   error_name(call.outcome->error));
    }
  }
}

void check_reconnection(const History& history, const Process& process, Findings& findings) {
  const Time deadline = from_seconds(history.run.deadline_s);
  for (const Call& call : process.calls) {
    if (call.issue->op == trace::Op::probe && is_refusal(call)) {
      findings.add(p10, call, "was refused with {}", error_name(call.outcome->error));
    }
    if (!call.on_server() || !is_late(call, call.issued(), deadline)) continue;
    if (history.faults.calm(call.issued() - deadline, call.answered())) continue;

    // Other servers may still be away. That is no excuse, unless the process's own machine is
    // harmed, or so many are that its log may have no quorum.
    const Time from = unhindered_from(history, process, call);
    if (from == never || !is_late(call, from, deadline)) continue;
    const Life& life =
        call.answered_in == nullptr ? process.lives.back() : process.lives[call.answered_in->life];
    const Time until = from + deadline;
    if (history.faults.was_harmed(life.traced->machine, from, until) ||
        history.faults.racks_harmed(from, until) > 1) {
      continue;
    }
    findings.add(p10, call, "{}, with its server running", lateness(call, from));
  }
}

}  // namespace perdure::lab::check
