#include "hosting/opening_turns.h"

#include <algorithm>

namespace perdure::hosting {

Hold OpeningTurns::ask(Task on_turn) {
  const auto place = waiters_.insert(waiters_.end(), {loop_.now(), std::move(on_turn)});
  if (!timer_.is_set()) timer_.set_after(wait_min);
  return Hold([this, place] { waiters_.erase(place); });
}

void OpeningTurns::give_turn() {
  const auto first =
      std::ranges::find_if(waiters_, [](const Waiter& each) { return each.on_turn != nullptr; });
  if (first == waiters_.end()) return;
  timer_.set_after(gap);
  if (loop_.now() < first->since + (is_node_busy_() ? wait_max : wait_min)) return;
  std::exchange(first->on_turn, nullptr)();
}

}  // namespace perdure::hosting
