// The numbers that telldir(3) gives. Each has a hash of the name that it lies behind, so that it
// means the same to any opening of its folder.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/hash.h"

namespace perdure::files {

/// The low bits of a place say where the opening that gave it keeps that name.
inline constexpr std::uint64_t place_index_mask = (1 << 21) - 1;
/// A place without this bit is a count of entries, as those of release 0.3.0 were.
inline constexpr std::uint64_t named_place_bit = 1ULL << 62;

[[nodiscard]] inline std::uint64_t place_behind(std::string_view name, std::uint64_t index) {
  return named_place_bit | (hash64(name) >> 2 & ~place_index_mask) | (index & place_index_mask);
}
[[nodiscard]] inline bool lies_behind(std::uint64_t place, std::string_view name) {
  return place_behind(name, place) == place;
}

/// The names that an image has listed last, in any folder. A place stays good after its opening is
/// closed and its name removed, for as long as that name is here.
class RecentNames {
 public:
  void add(const std::string& name) {
    bytes_ += names_.emplace_back(name).size() + 1;
    for (; bytes_ > bytes_max; names_.pop_front()) bytes_ -= names_.front().size() + 1;
  }
  [[nodiscard]] std::optional<std::string> find(std::uint64_t place) const {
    for (const std::string& name : names_) {
      if (lies_behind(place, name)) return name;
    }
    return std::nullopt;
  }
  [[nodiscard]] const std::deque<std::string>& all() const { return names_; }

 private:
  /// They are part of each checkpoint. The C library reads 32 KiB of entries at once.
  static constexpr std::size_t bytes_max = 64 << 10;

  std::deque<std::string> names_;
  std::size_t bytes_ = 0;
};

}  // namespace perdure::files
