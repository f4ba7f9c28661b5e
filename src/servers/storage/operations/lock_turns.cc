#include "servers/storage/operations/lock_turns.h"

#include <algorithm>

namespace perdure::servers::storage {
namespace {

bool are_same(const LockRange& a, const LockRange& b) {
  return a.type == b.type && a.start == b.start && a.end == b.end;
}

}  // namespace

bool LockTurns::is_anothers(std::uint64_t object, const Turn& wanted) const {
  const auto line = lines_.find(object);
  return line != lines_.end() && std::ranges::any_of(line->second.turns, [&](const Turn& turn) {
           return turn.excludes(wanted);
         });
}

bool LockTurns::must_defer(std::uint64_t object, const Turn& wanted) const {
  const auto line = lines_.find(object);
  if (line == lines_.end()) return true;
  return !line->second.is_open_to_all &&
         std::ranges::none_of(line->second.turns,
                              [&](const Turn& turn) { return turn.has_owner_of(wanted); });
}

void LockTurns::give(std::uint64_t object, const Turn& turn) {
  Line& line = lines_[object];
  if (!line.is_open_to_all) line.turns.push_back({turn});
}

void LockTurns::end(kit::Context& context, std::uint64_t object, const Turn& asked,
                    bool was_granted) {
  const auto found = lines_.find(object);
  if (found == lines_.end()) return;
  Line& line = found->second;
  const bool has_lock = was_granted && asked.range.type != F_UNLCK;
  std::erase_if(line.turns, [&](const Turn& turn) {
    if (!turn.has_owner_of(asked)) return false;
    // Otherwise the lock now keeps out all that the turn did.
    if (!has_lock || !are_same(turn.range, asked.range)) context.wake_all(object);
    return true;
  });
  line.is_open_to_all &= !has_lock;
  if (line.turns.empty() && !line.is_open_to_all) lines_.erase(found);
}

void LockTurns::end_all_of(kit::Context& context, ProcessId process) {
  for (auto& [object, line] : lines_) {
    if (std::erase_if(line.turns, [&](const Turn& turn) { return turn.process == process; }) > 0)
      context.wake_all(object);
  }
}

void LockTurns::do_chores(kit::Context& context) {
  std::erase_if(lines_, [](const auto& entry) { return entry.second.turns.empty(); });
  for (auto& [object, line] : lines_) {
    if (std::ranges::any_of(line.turns, &Given::is_old)) {
      line = {.is_open_to_all = true};
      context.wake_all(object);
    }
    for (Given& turn : line.turns) turn.is_old = true;
  }
}

}  // namespace perdure::servers::storage
