#include "servers/storage/operations/lock_places.h"

namespace perdure::servers::storage {
namespace {

/// From a refusal to the wait that follows it. Under a fast timer, no wait lasts any longer.
constexpr Duration way_to_wait = 50ms;

}  // namespace

LockPlaces::Place& LockPlaces::place_for(std::uint64_t object, const Turn& wanted) {
  Line& line = lines_[object];
  const auto number = line.numbers.try_emplace({wanted.process, wanted.owner}, ++last_number_);
  Place& place = line.places[number.first->second];
  place.wanted = wanted;
  return place;
}

void LockPlaces::on_refused(std::uint64_t object, const Turn& wanted, Duration now) {
  place_for(object, wanted).refused_at = now;
}

std::shared_ptr<const void> LockPlaces::on_waiting(std::uint64_t object, const Turn& wanted) {
  const auto wait = std::make_shared<const bool>();
  place_for(object, wanted).wait = wait;
  return wait;
}

void LockPlaces::leave(std::uint64_t object, const Turn& owner) {
  const auto found = lines_.find(object);
  if (found == lines_.end()) return;
  Line& line = found->second;
  if (const auto number = line.numbers.extract({owner.process, owner.owner}))
    line.places.erase(number.mapped());
  if (line.places.empty()) lines_.erase(found);
}

void LockPlaces::leave_all(ProcessId process) {
  for (auto& [object, line] : lines_) {
    std::erase_if(line.numbers, [&](const auto& one) { return one.first.first == process; });
    std::erase_if(line.places,
                  [&](const auto& one) { return one.second.wanted.process == process; });
  }
  std::erase_if(lines_, [](const auto& one) { return one.second.places.empty(); });
}

const LockPlaces::Turn* LockPlaces::find_senior(
    std::uint64_t object, const Turn& wanted, Duration now,
    const std::function<bool(const Turn&)>& can_lock) const {
  const auto line = lines_.find(object);
  if (line == lines_.end()) return nullptr;
  for (const auto& [number, place] : line->second.places) {
    const Turn& other = place.wanted;
    if (other.has_owner_of(wanted)) break;
    const bool is_waiting = !place.wait.expired() || abs(now - place.refused_at) < way_to_wait;
    if (is_waiting && other.excludes(wanted) && can_lock(other)) return &other;
  }
  return nullptr;
}

}  // namespace perdure::servers::storage
