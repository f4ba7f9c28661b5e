// P9. No silent drop. P10. Reconnect storm.

#include <algorithm>
#include <cerrno>
#include <map>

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
    if (outage.span.from > call.answered()) continue;
    const Time back = outage.fails_over ? outage.span.from : outage.span.until;
    const bool needs_names = outage.crash && !outage.fails_over;
    from = std::max(from, needs_names ? history.faults.admissible_from(back) : back);
  }
  // The time that a follower takes excuses nothing, whether or not it has taken over.
  for (const Life& life : process.lives) {
    if (life.began <= call.answered()) from = std::max(from, life.traced->opened);
  }
  return from;
}

/// Other servers may still be away. That is no excuse, unless the process's own machine is harmed,
/// or so many are that its log or its server's may have no quorum.
bool is_excused(const History& history, const Process& process, const Call& call, Time from) {
  const Life& life =
      call.answered_in == nullptr ? process.lives.back() : process.lives[call.answered_in->life];
  const Time until = from + from_seconds(history.run.deadline_s);
  const Faults& faults = history.faults;
  if (faults.was_harmed(life.traced->machine, from, until)) return true;
  return faults.racks_harmed(from, until) > 1 &&
         (faults.may_lack_quorum(call.issue->server, from, call.answered()) ||
          process.longest_logging(from, call.answered()) <= until - from);
}

/// An attach is not traced, and nor are the calls that wait for it. But a planner attaches at its
/// first ESTALE, and calls as soon as it has the new handle. Each of these spans that wait, under
/// the name of the stale call.
std::vector<Call> attaches_of(const Process& process) {
  std::vector<Call> stale;
  std::ranges::copy_if(process.calls, std::back_inserter(stale),
                       [](const Call& call) { return call.failed_with(ESTALE); });
  std::ranges::stable_sort(stale, {}, &Call::answered);
  std::vector<Call> attaches;
  std::map<trace::ServerId, std::uint32_t> first_fresh_handle;
  for (Call call : stale) {
    std::uint32_t& fresh = first_fresh_handle[call.issue->server];
    if (call.issue->handle < fresh) continue;
    const auto next = std::ranges::find_if(process.calls, [&](const Call& other) {
      return other.issued_in->step->number >= call.answered_in->step->number && other.on_server() &&
             other.issue->server == call.issue->server && !other.failed_with(ESTALE);
    });
    const bool has_next = next != process.calls.end();
    fresh = has_next ? next->issue->handle : UINT32_MAX;
    call.issued_in = call.answered_in;
    call.answered_in = has_next ? next->issued_in : process.chain.back();
    attaches.push_back(call);
  }
  return attaches;
}

std::string lateness_of_attach(const Call& attach, Time from) {
  return fmt::format("attached to {} again only {:.1f} s after it could have",
                     name_of(attach.issue->server), to_seconds(attach.answered() - from));
}

/// A planner that rests through the last fault owes its next step only when that rest is over.
Time step_due(const History& history, const Process& process, std::size_t index) {
  const Time last_end = history.faults.last_end();
  if (index == 0) return last_end;
  const Node& before = *process.chain[index - 1];
  if (!before.step->has(trace::Step::resting) || before.life != process.chain[index]->life)
    return last_end;
  std::size_t first = index - 1;
  while (first > 0 && process.chain[first - 1]->step->has(trace::Step::resting)) --first;
  const Time rested =
      before.step->inputs.running_ns - process.chain[first]->step->inputs.running_ns;
  return std::max(last_end, before.seen + from_seconds(history.run.rest_s) - rested);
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
  } else if (next_step != process.chain.end() &&
             (*next_step)->seen - step_due(history, process, next_step - process.chain.begin()) >
                 deadline) {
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
  for (const Call& attach : attaches_of(process)) {
    const Time from = std::max(attach.issued(), last_end);
    if (attach.answered() - from > deadline) {
      findings.add(p9, process, "{}", lateness_of_attach(attach, from));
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
    // P9 has named it. A fault that comes later excuses nothing.
    if (history.faults.calm(call.issued() - deadline, call.answered()) &&
        is_late(call, std::max(call.issued(), history.faults.last_end()), deadline)) {
      continue;
    }

    const Time from = unhindered_from(history, process, call);
    if (from == never || !is_late(call, from, deadline)) continue;
    if (is_excused(history, process, call, from)) continue;
    findings.add(p10, call, "{}, with its server running", lateness(call, from));
  }
  for (const Call& attach : attaches_of(process)) {
    const Time from = unhindered_from(history, process, attach);
    if (from == never || attach.answered() - from <= deadline) continue;
    if (is_excused(history, process, attach, from)) continue;
    findings.add(p10, process, "{}, with its server running", lateness_of_attach(attach, from));
  }
}

}  // namespace perdure::lab::check
