// P2. One point in time.

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

/// What is wrong with a life's message number `i`, or null.
const char* flaw_in(const Process& process, const Life& life, std::size_t i) {
  const trace::Step& step = *life.traced->messages[i].step;
  const Node& node = process.nodes[life.nodes[i]];
  const std::uint32_t previous = i == 0 ? node.parent : life.nodes[i - 1];
  const std::uint64_t expected =
      previous == Node::none ? trace::first_state(process.index) : process.nodes[previous].state;
  if (step.before != expected) {
    return i == 0 ? "starts from a state that the process never had"
                  : "has a state that does not follow from the step before";
  }
  if (step.heap_error != 0) return "finds that its heap does not hold what it wrote there";
  if (step.bytes() != node.step->bytes()) {
    return "repeats a step from the same state and inputs, with other memory or other calls";
  }
  return nullptr;
}

}  // namespace

void check_one_point_in_time(const History& /*history*/, const Process& process,
                             Findings& findings) {
  for (std::size_t number = 0; number < process.lives.size(); ++number) {
    const Life& life = process.lives[number];
    for (std::size_t i = 0; i < life.nodes.size(); ++i) {
      const char* flaw = flaw_in(process, life, i);
      if (flaw == nullptr) continue;
      findings.add(p2, process, "in life {}, at step {}, {}", number, life.first_step() + i, flaw);
      break;
    }
  }
  for (std::uint32_t number = 0; number < process.calls.size(); ++number) {
    if (process.calls[number].issue->call == number) continue;
    return findings.add(p2, process.calls[number], "should have had the number {}", number);
  }
}

}  // namespace perdure::lab::check
