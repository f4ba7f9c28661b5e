#pragma once

#include <map>

#include "guest/memory/memory_map.h"

namespace perdure::kernel {

/// A value for each of some ranges of addresses. A range that is cut leaves it with both its ends.
template <typename Value>
class RangeMap {
 public:
  struct Part {
    guest::Address start = 0;
    Value value;
  };

  void set(guest::Range range, Value value) {
    remove(range);
    parts_[range.end] = {range.start, std::move(value)};
  }

  void remove(guest::Range range) {
    auto next = parts_.upper_bound(range.start);
    while (next != parts_.end() && next->second.start < range.end) {
      auto& [end, part] = *next;
      if (part.start < range.start) parts_.emplace(range.start, part);
      part.start = range.end;
      if (end <= range.end) next = parts_.erase(next);
    }
  }

  /// Null if there is none.
  [[nodiscard]] const Value* at(guest::Address address) const {
    const auto found = parts_.upper_bound(address);
    return found != parts_.end() && found->second.start <= address ? &found->second.value : nullptr;
  }

  /// By their ends.
  [[nodiscard]] std::map<guest::Address, Part>& parts() { return parts_; }
  [[nodiscard]] const std::map<guest::Address, Part>& parts() const { return parts_; }

 private:
  std::map<guest::Address, Part> parts_;
};

}  // namespace perdure::kernel
