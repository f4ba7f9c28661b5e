// P1. Journalled writes survive.

#include <algorithm>

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

/// Whether the final journal agrees with an entry at `offset`, in as much as it has not trimmed.
bool holds(const Journal& journal, std::uint64_t offset, const Call& call) {
  const std::uint64_t end = offset + call.issue->size;
  if (end <= journal.start) return true;
  if (end > journal.start + journal.bytes.size()) return false;
  const std::uint64_t from = std::max(offset, journal.start);
  const std::string entry = make_request(call.tag(), *call.issue).strings[0];
  return std::string_view(journal.bytes).substr(from - journal.start, end - from) ==
         std::string_view(entry).substr(from - offset);
}

void check_acknowledged_in_lost_steps(const Process& process, Findings& findings) {
  for (const auto& [call, outcome, node] : process.lost_outcomes) {
    if (call->on_server() || outcome->error != 0) continue;
    if (!call->issued_in->surviving) {
      findings.add(p1, *call, "was acknowledged in life {}, and a later life lacks it", node->life);
    } else if (call->outcome != nullptr && *call->outcome != *outcome) {
      findings.add(p1, *call, "was acknowledged at {} in life {}, and otherwise later",
                   outcome->first, node->life);
    }
  }
}

}  // namespace

void check_journal(const History& history, const Process& process, Findings& findings) {
  check_acknowledged_in_lost_steps(process, findings);

  const Journal& journal = history.evidence.journals[process.index];
  const std::uint64_t final_end = journal.start + journal.bytes.size();
  std::uint64_t end = 0;
  std::uint64_t trimmed = 0;
  for (const Call& call : process.calls) {
    if (call.on_server()) continue;
    trimmed = std::max<std::uint64_t>(trimmed, call.issue->number);
    const bool may_be_absent = call.outcome == nullptr && end >= final_end;
    if (may_be_absent || (call.outcome != nullptr && !call.succeeded())) continue;
    if (!holds(journal, end, call)) {
      return findings.add(p1, call, "is not whole at offset {} of the final journal, of {} bytes",
                          end, final_end);
    }
    end += call.issue->size;
    if (call.succeeded() && static_cast<std::uint64_t>(call.outcome->first) != end) {
      return findings.add(p1, call, "ended at offset {}, but the writes before it put it at {}",
                          call.outcome->first, end);
    }
  }
  if (final_end > end) {
    findings.add(p1, process, "has {} bytes in its journal that it never wrote", final_end - end);
  }
  if (journal.start > trimmed) {
    findings.add(p1, process, "trimmed its journal to {}, but it starts at {}", trimmed,
                 journal.start);
  }
}

}  // namespace perdure::lab::check
