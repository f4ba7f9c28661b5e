#include "kernel/objects/internet/conversations.h"

#include <algorithm>

namespace perdure::kernel {

bool Conversations::advance() {
  bool has_changed = false;
  for (Conversation& conversation : all_) {
    has_changed |= conversation.advance();
    if (!conversation.take_use()) continue;
    for (Conversation& other : all_) {
      if (&other != &conversation) other.on_use_of_another();
    }
  }
  if (has_changed) all_.remove_if([](const Conversation& one) { return one.is_over(); });
  return has_changed;
}

void Conversations::abandon() { std::ranges::for_each(all_, &Conversation::abandon); }

std::vector<Conversation*> Conversations::still_connected() {
  std::vector<Conversation*> found;
  for (Conversation& conversation : all_) {
    if (!conversation.is_left()) found.push_back(&conversation);
  }
  return found;
}

bool Conversations::has_programs_end(const UnixEndpoint* end) const {
  return end != nullptr && std::ranges::count(all_, end, &Conversation::programs_end) > 0;
}

bool Conversations::has_stray_commit() const {
  return std::ranges::any_of(all_, &Conversation::has_stray_commit);
}

bool Conversations::has_news() const { return std::ranges::any_of(all_, &Conversation::has_news); }

bool Conversations::has_calls() const { return std::ranges::any_of(all_, &Conversation::is_busy); }

bool Conversations::await_program() const {
  return std::ranges::any_of(all_, &Conversation::awaits_program);
}

}  // namespace perdure::kernel
