#include "process/life/gate.h"

#include <algorithm>

#include "base/invariant.h"

namespace perdure::process {

void Gate::admit_read(CallId call, HandleId handle) { admit(handle, {.call = call}); }

void Gate::admit_write(CallId call, HandleId handle, Mark causes) {
  if (causes > committed_) events_.hurry();
  admit(handle, {call, true, causes});
}

void Gate::admit(HandleId handle, Waiting waiting) {
  const auto lane = lanes_.try_emplace(handle).first;
  lane->second.waiting.push_back(waiting);
  drain(lane);
}

void Gate::on_read_answered(HandleId handle, Mark result) {
  const auto lane = lanes_.find(handle);
  INVARIANT(lane != lanes_.end() && lane->second.reads_out > 0);
  --lane->second.reads_out;
  // Only a write stays at the front. One admitted later has this result among its causes anyway.
  if (!lane->second.waiting.empty()) {
    Mark& causes = lane->second.waiting.front().causes;
    causes = std::max(causes, result);
    events_.hurry();
  }
  drain(lane);
}

void Gate::after(Mark causes, Task effect) {
  if (causes <= committed_) return effect();
  effects_.emplace_hint(effects_.end(), causes, std::move(effect));
}

void Gate::on_committed(Mark mark) {
  committed_ = std::max(committed_, mark);
  for (auto lane = lanes_.begin(); lane != lanes_.end();) drain(lane++);
  while (!effects_.empty() && effects_.begin()->first <= committed_) {
    effects_.extract(effects_.begin()).mapped()();
  }
}

void Gate::drain(Lanes::iterator lane) {
  auto& [waiting, reads_out] = lane->second;
  for (; !waiting.empty(); waiting.pop_front()) {
    const Waiting& next = waiting.front();
    if (next.is_write && (reads_out > 0 || next.causes > committed_)) return;
    if (!next.is_write) ++reads_out;
    events_.release(next.call);
  }
  if (reads_out == 0) lanes_.erase(lane);
}

}  // namespace perdure::process
