// P6. Repeats return the original result.

#include <cerrno>

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

void check_against_server(const Call& call, const trace::Outcome& outcome, Findings& findings) {
  // A server that has been replaced can no longer give its result. P7 sees that it really was.
  if (call.effect == nullptr || outcome.error == ESTALE) return;
  const Row& row = *call.effect->row;
  if (outcome.error == row.error && (row.error != 0 || outcome.digest == row.digest)) return;
  findings.add(p6, call, "got {} ({}), but the server first answered {} ({})",
               error_name(outcome.error), outcome.first, error_name(row.error), row.first);
}

}  // namespace

void check_repeats(const History& /*history*/, const Process& process, Findings& findings) {
  for (const Call& call : process.calls) {
    if (call.outcome != nullptr) check_against_server(call, *call.outcome, findings);
  }
  for (const auto& [call, outcome, node] : process.lost_outcomes) {
    check_against_server(*call, *outcome, findings);
    if (node->exposed && call->outcome != nullptr && *call->outcome != *outcome) {
      findings.add(p6, *call, "gave life {} a result that it acted on, and a later life another",
                   node->life);
    }
  }
  for (const auto& [call, outcome, node] : process.stray_outcomes) {
    findings.add(p6, process, "got a result at step {} for call {}, which was not outstanding",
                 node->step->number, outcome->call);
  }
}

}  // namespace perdure::lab::check
