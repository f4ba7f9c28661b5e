#pragma once

#include <map>
#include <string>
#include <tuple>

#include "base/time.h"

namespace perdure::node {

/// Tells a read of a stream that may yet succeed from one that will not. Commands repeat a read
/// that fails, since its blob may have been merged away, or be on its way from another replica.
class FailingReads {
 public:
  /// A process, one of its streams and an offset.
  using Place = std::tuple<std::string, std::string, std::uint64_t>;

  /// Notes a failure, and returns whether reads there have been failing for longer than a repair
  /// takes.
  [[nodiscard]] bool has_lasted(Place place, Instant now) {
    std::erase_if(spells_, [&](const auto& spell) { return now - spell.second.last > gap_max; });
    Spell& spell = spells_.try_emplace(std::move(place), now).first->second;
    spell.last = now;
    return now - spell.first >= patience;
  }

 private:
  static constexpr Duration patience = 15s;
  static constexpr Duration gap_max = 1min;

  struct Spell {
    Instant first;
    Instant last;
  };

  std::map<Place, Spell> spells_;
};

}  // namespace perdure::node
