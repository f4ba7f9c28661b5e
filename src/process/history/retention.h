#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "process/history/streams.h"

namespace perdure::process {

// All times here are readings of a RetentionClock.

/// Notes that an append ended at the stream's end at this time. Older marks are thinned, so
/// that their number grows only with the logarithm of the stream's size and age.
void mark_end(Stream& stream, Duration now);
/// The last append has turned out not to be the end of its write.
void unmark_end(Stream& stream);

/// The trims that are due. Each leaves at least what the limits ask for, cuts between appends, and
/// leaves at most about half as much again.
[[nodiscard]] std::vector<Entry> expiries(const Streams& streams,
                                          const outside::Retention& retention, Duration now);

/// The time at which age alone next makes a trim due, if it ever will.
[[nodiscard]] std::optional<Duration> next_expiry(const Streams& streams,
                                                  const outside::Retention& retention);

}  // namespace perdure::process
