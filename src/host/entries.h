#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace perdure::host {

/// One name in a folder.
struct Entry {
  std::string name;
  /// A DT_ value.
  std::uint8_t type = 0;
  std::uint64_t inode = 0;
};

/// Adds the entry to a list in the format of PERDURE_OP_LIST.
void append_entry(std::string& list, const Entry& entry);
[[nodiscard]] Result<std::vector<Entry>> parse_entries(std::string_view list);

}  // namespace perdure::host
