#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/bulk_hash.h"
#include "base/hash.h"

namespace perdure {

inline constexpr std::size_t backup_checksum_bytes = 16;

/// It ends each file of a backup. It covers the file's name too, so that no piece can pass for
/// another.
[[nodiscard]] inline std::string backup_checksum(std::string_view name, std::string_view bytes) {
  return fmt::format("{:016x}", hash64(name, bulk_hash64(bytes)));
}

}  // namespace perdure
