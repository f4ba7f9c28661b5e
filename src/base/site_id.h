#pragma once

#include <fmt/format.h>

#include <charconv>
#include <functional>
#include <optional>

#include "base/id.h"

namespace perdure {

/// Drawn each time that a site is founded. 0 stands for none: a site that has yet to be founded, or
/// one of release 0.1.0 that has yet to get its ID.
using SiteId = Id<struct SiteTag>;

/// Gives a part's site, which a node with an empty folder learns while it runs. Any thread may call
/// it.
using SiteIdSource = std::function<SiteId()>;

inline SiteId no_site_id() { return {}; }

/// Whether both are known, and differ.
[[nodiscard]] inline bool are_different_sites(SiteId one, SiteId other) {
  return one != SiteId{} && other != SiteId{} && one != other;
}

[[nodiscard]] inline std::string hex_of(SiteId id) { return fmt::format("{:016x}", id.value()); }

/// From 16 hexadecimal digits.
[[nodiscard]] inline std::optional<SiteId> parse_site_id(std::string_view text) {
  std::uint64_t value = 0;
  const char* end = text.data() + text.size();
  if (text.size() != 16 || std::from_chars(text.data(), end, value, 16).ptr != end) return {};
  return SiteId{value};
}

}  // namespace perdure
