#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "outside/spec.pb.h"

namespace perdure::fleet {

/// The home shard is the one that a process of this name would have.
inline constexpr const char* home_name = "fleets";

inline constexpr std::uint32_t count_max = 1'000'000;
inline constexpr std::size_t fleets_max = 256;
inline constexpr int revisions_kept = 10;

[[nodiscard]] std::string member_name(std::string_view fleet, std::uint32_t index);

struct MemberName {
  std::string_view fleet;
  std::uint32_t index = 0;
};
/// Nothing unless `member_name` could have made it.
[[nodiscard]] std::optional<MemberName> parse_member_name(std::string_view name);

Result<> check_fleet_name(std::string_view name);
[[nodiscard]] std::unexpected<Error> no_such_fleet(const std::string& name);
/// Whether there can be so many processes like this.
Result<> check_count(const outside::Spec& spec, std::uint32_t count);

/// That of one of many.
[[nodiscard]] outside::Spec spec_of_member(outside::Spec spec, std::string_view fleet,
                                           std::uint32_t index);

}  // namespace perdure::fleet
