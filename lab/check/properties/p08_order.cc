// P8. Order. What reads see is checked by the replay of each file, in ../replay/file.cc.

#include <unordered_map>

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {

void check_order(const History& /*history*/, const Process& process, Findings& findings) {
  std::unordered_map<std::uint32_t, const Call*> last_on_handle;
  for (const Call& call : process.calls) {
    if (call.effect == nullptr) continue;
    const Call* previous = std::exchange(last_on_handle[call.issue->handle], &call);
    if (previous == nullptr || previous->effect->volume != call.effect->volume) continue;
    if (previous->effect->row->position < call.effect->row->position) continue;
    findings.add(p8, call, "ran at position {}, ahead of call {} at position {}",
                 call.effect->row->position, previous->issue->call,
                 previous->effect->row->position);
  }
}

}  // namespace perdure::lab::check
