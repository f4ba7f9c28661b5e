#pragma once

#include <optional>
#include <set>
#include <span>

#include "io/disk.h"

// Small facts are kept as the names of empty files, which cannot tear or rot.

namespace perdure::store {

/// What follows `prefix` in each of the names that has it.
[[nodiscard]] std::set<std::string> names_after(std::string_view prefix,
                                                std::span<const std::string> files);

/// Only for plain decimal digits.
[[nodiscard]] std::optional<std::uint64_t> number_in(std::string_view text);

/// Durably makes these the only names that follow `prefix`. None is removed before all are there.
[[nodiscard]] Result<> keep_names(io::Disk& disk, const std::string& prefix,
                                  const std::set<std::string>& names);

}  // namespace perdure::store
