#include "hosting/opening_turns.h"

#include <algorithm>

namespace perdure::hosting {

Hold OpeningTurns::ask(Task on_turn) {
  const auto place = waiters_.insert(waiters_.end(), {loop_.now(), std::move(on_turn)});
  if (!timer_.is_set()) timer_.set_after(prompt_turns_ > 0 ? 0s : wait_min);
  return Hold([this, place] { waiters_.erase(place); });
}

void OpeningTurns::give_turn() {
  const auto first =
      std::ranges::find_if(waiters_, [](const Waiter& each) { return each.on_turn != nullptr; });
  if (first == waiters_.end()) return;
  timer_.set_after(gap);
  const Duration wait = is_node_busy_() ? wait_max : prompt_turns_ > 0 ? 0s : wait_min;
  if (loop_.now() < first->since + wait) return;
  prompt_turns_ = std::max(prompt_turns_ - 1, 0);
  if (prompt_turns_ > 0) timer_.set_after(0s);
  std::exchange(first->on_turn, nullptr)();
}

}  // namespace perdure::hosting
