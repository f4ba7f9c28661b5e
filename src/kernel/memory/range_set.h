#pragma once

#include <vector>

#include "guest/memory/memory_map.h"

namespace perdure::kernel {

/// Some of an address space's pages.
class RangeSet {
 public:
  void add(guest::Range range) { map_.insert({range}); }
  void remove(guest::Range range) { map_.erase(range); }

  [[nodiscard]] bool empty() const { return map_.regions().empty(); }
  [[nodiscard]] bool contains(guest::Address address) const {
    return map_.find(address) != nullptr;
  }

  /// Its parts inside `bounds`, in order.
  [[nodiscard]] std::vector<guest::Range> within(guest::Range bounds = guest::user_range) const {
    std::vector<guest::Range> ranges;
    for (const guest::Region& region : map_.within(bounds)) ranges.push_back(region.range);
    return ranges;
  }

 private:
  guest::MemoryMap map_;
};

}  // namespace perdure::kernel
