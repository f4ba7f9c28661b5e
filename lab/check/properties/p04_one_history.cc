// P4. One history.

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {

void check_one_history(const History& /*history*/, const Process& process, Findings& findings) {
  for (const Call& call : process.lost_calls) {
    if (!call.is_exposed()) continue;
    findings.add(p4, call,
                 "took effect from step {} of life {}, which the last life does not follow",
                 call.issued_in->step->number, call.issued_in->life);
  }
}

}  // namespace perdure::lab::check
