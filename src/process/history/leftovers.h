// The streams that hold archives of private files. Beside outside::leftovers, which is the present
// program's, there are those of the programs that a restart or an upgrade has replaced.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "process/history/streams.h"

namespace perdure::process {

/// Only in the checkpoint of a program that is held at its upgrade point. No life has it.
inline constexpr std::string_view upgrade_leftovers = "/leftovers/0";

[[nodiscard]] bool holds_leftovers(std::string_view stream);
/// They are numbered from 1, which is the latest, with no gaps.
[[nodiscard]] std::string earlier_leftovers(int number);

/// In place of any stream of that name.
void put_leftovers(StreamList& streams, std::string_view name, std::string archive);
/// For the next program. `latest` becomes the first of the earlier ones, and the oldest make room.
/// False if there is no such stream. `disk_bytes_max` is 0 for no limit.
bool pass_on_leftovers(StreamList& streams, std::string_view latest, std::uint64_t disk_bytes_max);
/// Whether that would drop one. With `may_leave_more`, the present program has yet to add its own.
[[nodiscard]] bool would_drop_leftovers(const StreamList& streams, bool may_leave_more,
                                        std::uint64_t disk_bytes_max);
[[nodiscard]] int count_leftovers(const StreamList& streams);
/// Removes all archives.
StreamList take_leftovers(StreamList& streams);

}  // namespace perdure::process
