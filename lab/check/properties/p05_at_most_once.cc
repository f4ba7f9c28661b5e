// P5. At most once. The replay of the effects against the final data is in ../replay.

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {

void check_at_most_once(const History& /*history*/, const Process& process, Findings& findings) {
  for (const Call& call : process.calls) {
    if (!trace::is_server_write(call.issue->op) || call.outcome == nullptr) continue;
    const bool applied = call.effect != nullptr && call.effect->applied();
    if (call.succeeded() && !applied) {
      findings.add(p5, call, "succeeded, but no server applied it");
    } else if (!call.succeeded() && applied && !call.outcome->has(trace::Outcome::effect_unknown)) {
      findings.add(p5, call, "was refused with {}, but was applied at position {}",
                   error_name(call.outcome->error), call.effect->row->position);
    }
  }
}

void check_effects(const History& /*history*/, const Volume& volume, Findings& findings) {
  for (const Effect& effect : volume.effects) {
    const Row& row = *effect.row;
    if (effect.call == nullptr) {
      findings.add(p5, volume, "has at position {} a write that no process issued ({})",
                   row.position, row.tag ? row.tag->text() : "untagged");
    } else if (const Effect* first = effect.call->effect; first != &effect && !effect.inherited) {
      findings.add(p5, *effect.call,
                   "ran twice: at position {} in incarnation {}, and at {} in incarnation {}",
                   first->row->position, first->row->incarnation, row.position, row.incarnation);
    }
  }
}

}  // namespace perdure::lab::check
