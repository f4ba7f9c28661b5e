#pragma once

#include <ucontext.h>

#include <cstdint>
#include <optional>

namespace perdure::stub {

/// Answers a system call that only reads a clock, as the Loan allows. Nothing leaves it to the
/// node.
std::optional<std::int64_t> serve_clock_read(int number, std::uint64_t first, std::uint64_t second);

/// The same for a general protection fault, if it was at an rdtsc or an rdtscp.
bool serve_counter_read(mcontext_t& frame);

}  // namespace perdure::stub
