#pragma once

#include <ucontext.h>

#include <cstdint>

namespace perdure::stub {

/// Not a std::optional, which GCC passes through memory, at twice the cost of the rest of a read.
inline constexpr std::int64_t not_served = INT64_MIN;

/// Answers a system call that only reads a clock or draws a number, as the Loan allows.
/// `not_served` leaves it to the node.
std::int64_t serve_clock_read(int number, std::uint64_t first, std::uint64_t second);

/// The same for a general protection fault, if it was at an rdtsc or an rdtscp.
bool serve_counter_read(mcontext_t& frame);

}  // namespace perdure::stub
